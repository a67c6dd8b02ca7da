#include "media_ingest/rtmp_connection.h"

namespace tracksplit {
namespace {

constexpr size_t read_size = 64 * 1024;
/// Replies that the encoder has not read.
constexpr size_t max_output_size = 64 * 1024;
/// Closing a socket with unread input resets it, and the encoder would never see why it was refused.
constexpr Duration linger_timeout = 2s;

}  // namespace

RtmpConnection::RtmpConnection(Runtime& runtime, Poller& poller, UniqueDescriptor socket,
                               std::string ingest_address)
    : EncoderConnection(runtime, std::move(ingest_address)),
      poller_(poller),
      socket_(std::move(socket)),
      session_({.on_publish = [this](std::string_view stream_name) { start_stream(stream_name); },
                .on_frame = [this](MediaFrame frame) { add_frame(std::move(frame)); },
                .on_end = [this] { end_stream(); }}) {
  poller_.add(socket_.get(), EPOLLIN, [this](uint32_t) { read_input(); });
}

RtmpConnection::~RtmpConnection() {
  if (socket_.is_open()) poller_.remove(socket_.get());
}

void RtmpConnection::handle_tick() {
  EncoderConnection::handle_tick();
  flush_output();
  if (!is_stream_closed()) return;
  if (!linger_deadline_) linger_deadline_ = runtime_.now() + linger_timeout;
  if (runtime_.now() >= *linger_deadline_) close_socket();
}

void RtmpConnection::disconnect(const std::string& reason) {
  session_.refuse(reason);
  flush_output();
}

void RtmpConnection::read_input() {
  std::array<uint8_t, read_size> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (size <= 0) return close_socket();
  try {
    session_.feed(ByteSpan(buffer).first(size));
  } catch (const MediaError& error) {
    refuse(error.what());
  }
  flush_output();
}

// Replies are few and small, so the next tick retries what a full socket does not take.
void RtmpConnection::flush_output() {
  const std::string replies = session_.take_output();
  output_.append(replies.data(), replies.size());
  if (!socket_.is_open() || output_.empty()) return;
  if (send_queue(socket_.get(), output_) != 0 || output_.size() > max_output_size) close_socket();
}

void RtmpConnection::close_socket() {
  if (!socket_.is_open()) return;
  poller_.remove(socket_.get());
  socket_ = {};
  interrupt_stream();
}

}  // namespace tracksplit
