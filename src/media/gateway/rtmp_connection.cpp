#include "media/gateway/rtmp_connection.h"

#include <openssl/ssl.h>

#include "base/core/timing.h"
#include "media/gateway/stream_name.h"

namespace tracksplit {
namespace {

constexpr size_t read_size = 64 * 1024;
/// Replies that the encoder has not read.
constexpr size_t max_output_size = 64 * 1024;
/// Closing a socket with unread input resets it, and the encoder would never see why it was refused.
constexpr Duration linger_timeout = default_timing.get_operation_timeout();

}  // namespace

std::shared_ptr<const TlsContext> make_rtmps_context(const TlsFiles& files) {
  auto context = std::make_shared<TlsContext>(TlsUsage::server, files);
  SSL_CTX_set_min_proto_version(context->get_handle(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context->get_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  // A ticket of TLS 1.2 holds the master secret under a key that never rotates, which ends forward secrecy.
  SSL_CTX_set_options(context->get_handle(), SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context->get_handle(), 0);
  return context;
}

RtmpConnection::RtmpConnection(GatewayContext& context, AcceptedSocket accepted)
    : EncoderConnection(context, get_remote_address(accepted.socket.get())),
      poller_(context.loop.get_poller()),
      socket_(std::move(accepted.socket)),
      tls_(std::move(accepted.tls)),
      slices_([this](MediaFrame frame) {
        if (frame.follows_loss) {
          report_loss(
              "has lost or damaged video frames, which freezes the picture until the next keyframe: lower "
              "its "
              "bitrate");
        }
        if (!is_stream_closed()) add_frame(std::move(frame));
      }),
      session_({.on_publish =
                    [this](std::string_view stream_name) { start_stream(parse_stream_name(stream_name)); },
                .on_frame = [this](MediaFrame frame) { slices_.add_frame(std::move(frame)); },
                .on_end =
                    [this] {
                      slices_.finish_stream(false);
                      end_stream();
                    },
                .on_cue = [this](EncoderCue cue) { add_cue(std::move(cue)); }}) {
  if (tls_ != nullptr) apply_close_notify(socket_.get(), *tls_);
  poller_.add(socket_.get(), EPOLLIN, [this](uint32_t) { read_input(); });
  if (!accepted.input.empty()) handle_plaintext(accepted.input);
}

RtmpConnection::~RtmpConnection() {
  if (socket_.is_open()) poller_.remove(socket_.get());
}

void RtmpConnection::handle_tick() {
  slices_.handle_tick();
  EncoderConnection::handle_tick();
  flush_output();
  if (!is_connection_closed()) return;
  if (!linger_deadline_) linger_deadline_ = context_.loop.now() + linger_timeout;
  if (context_.loop.now() >= *linger_deadline_) close_socket();
}

void RtmpConnection::disconnect_encoder(const std::string& reason) {
  session_.refuse_stream(reason);
  flush_output();
}

void RtmpConnection::announce_start() {
  session_.announce_start();
  flush_output();
}

void RtmpConnection::read_input() {
  std::array<uint8_t, read_size> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (size <= 0) return close_socket();
  try {
    const ByteSpan input = ByteSpan(buffer).first(size);
    std::array<uint8_t, read_size + TlsSession::max_record_size> plaintext;
    handle_plaintext(
        tls_ ? ByteSpan(plaintext.data(), decrypt_socket_input(socket_.get(), *tls_, input, plaintext))
             : input);
  } catch (const TlsError& error) {
    refuse_stream(error.what());
    flush_output();
    close_socket();
  }
}

void RtmpConnection::handle_plaintext(ByteSpan input) {
  try {
    session_.add_input(input);
    if (session_.take_truncation()) report_loss("sends truncated FLV tags, which are dropped");
    if (session_.take_malformed_cue())
      report_loss("sends an onCuePoint that is malformed or too large, which is dropped");
  } catch (const MediaError& error) {
    refuse_stream(error.what());
  }
  flush_output();
}

// Replies are few and small, so the next tick retries what a full socket does not take.
void RtmpConnection::flush_output() {
  const std::string replies = session_.take_output();
  output_.append(replies.data(), replies.size());
  if (!socket_.is_open()) return;
  if (send_plaintext(socket_.get(), tls_.get(), output_) != 0 || output_.size() > max_output_size)
    close_socket();
}

void RtmpConnection::close_socket() {
  if (!socket_.is_open()) return;
  poller_.remove(socket_.get());
  socket_ = {};
  slices_.finish_stream(true);
  interrupt_stream();
}

}  // namespace tracksplit
