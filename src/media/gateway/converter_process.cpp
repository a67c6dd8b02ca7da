#include "media/gateway/converter_process.h"

#include <fmt/format.h>

#include "base/net/poller.h"

namespace tracksplit {

ConverterProcess::ConverterProcess(ConverterPool& pool, std::function<void()> on_change)
    : pool_(pool), on_change_(std::move(on_change)) {
  try {
    program_ = pool_.launcher.start_executable(pool_.program);
  } catch (const std::exception& error) {
    throw MediaError(error.what());
  }
  pool_.launcher.get_poller().add(program_->get_socket(), EPOLLIN, [this](uint32_t) { handle_events(); });
}

ConverterProcess::~ConverterProcess() {
  if (!failure_) pool_.launcher.get_poller().remove(program_->get_socket());
  reserve_cores(0);
}

bool ConverterProcess::reserve_cores(double cores) {
  if (cores > cores_ && !pool_.has_capacity(cores - cores_)) return false;
  pool_.reserved_cores += cores - std::exchange(cores_, cores);
  return true;
}

void ConverterProcess::send_request(const ConversionRequest& request) {
  if (failure_) return;
  if (requests_.size() > max_queued_media_size) {
    throw MediaError(fmt::format("{} bytes are waiting for conversion", requests_.size()));
  }
  ++unanswered_count_;
  write_frame(requests_, request);
  flush_requests();
}

void ConverterProcess::discard_results() {
  results_.clear();
  discarded_count_ = unanswered_count_;
}

std::optional<ConversionResult> ConverterProcess::take_result() {
  if (results_.empty()) return std::nullopt;
  ConversionResult result = std::move(results_.front());
  results_.pop_front();
  return result;
}

void ConverterProcess::handle_events() {
  flush_requests();
  try {
    read_results();
  } catch (const ProtocolError& error) {
    failure_ = fmt::format("{} {}", converter_program_name, error.what());
    pool_.launcher.get_poller().remove(program_->get_socket());
  }
  const std::function<void()> on_change = on_change_;
  on_change();
}

void ConverterProcess::read_results() {
  std::array<uint8_t, 64 * 1024> buffer;
  const ssize_t size = recv(program_->get_socket(), buffer.data(), buffer.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (size <= 0) throw ProtocolError(program_->describe_exit());
  splitter_.add_input(Bytes::copy_from(ByteSpan(buffer).first(size)));
  while (const std::optional<Frame> frame = splitter_.take_frame(max_queued_media_size)) {
    if (unanswered_count_ == 0) throw ProtocolError("sent a result without a request");
    --unanswered_count_;
    if (discarded_count_ == 0) {
      results_.push_back(decode<ConversionResult>(frame->body));
    } else {
      --discarded_count_;
    }
  }
}

// A failed write needs no handling, because the next read reports the exit.
void ConverterProcess::flush_requests() {
  send_queue(program_->get_socket(), requests_);
  pool_.launcher.get_poller().set_events(program_->get_socket(),
                                         requests_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
}

}  // namespace tracksplit
