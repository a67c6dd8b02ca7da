#include "media/gateway/converter_process.h"

#include <fmt/format.h>

#include <fstream>

#include "base/net/poller.h"

namespace tracksplit {
namespace {

/// For a process that neither runs nor waits for a core or a disk.
constexpr Duration idle_timeout = 600ms;
/// For a process in any state.
constexpr Duration answer_timeout = 30s;
/// One request may cost this much CPU time, plus that of `max_request_span` of media.
constexpr Duration min_request_cpu_time = 1s;
constexpr Duration max_request_span = 20s;

Duration read_cpu_time(pid_t process_id) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0us;
  return floor<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

/// The state follows the parenthesized name in /proc/PID/stat.
bool is_runnable_or_reading(pid_t process_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), status);
  return status.find(") R ") != std::string::npos || status.find(") D ") != std::string::npos;
}

}  // namespace

ConverterProcess::ConverterProcess(ConverterPool& pool, std::function<void()> on_change)
    : pool_(pool), on_change_(std::move(on_change)) {
  start_process();
}

void ConverterProcess::start_process() {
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
  if (requests_.size() > max_queued_media_size) {
    throw MediaError(fmt::format("{} bytes are waiting for conversion", requests_.size()));
  }
  ++unanswered_count_;
  history_.add_request(request);
  if (failure_) return;
  write_frame(requests_, request);
  flush_requests();
}

bool ConverterProcess::restart_process() {
  const auto requests = retried_count_ == 0 ? history_.build_replay() : std::nullopt;
  if (!requests) return false;
  start_process();
  failure_.reset();
  wait_.reset();
  has_answered_ = false;
  requests_ = {};
  splitter_ = {};
  replayed_count_ = requests->size() - unanswered_count_;
  retried_count_ = std::max<size_t>(unanswered_count_, 1);
  for (const ConversionRequest& request : *requests) write_frame(requests_, request);
  flush_requests();
  return true;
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

// A converter that is only starved of CPU time is left alone: its successor would be no faster.
void ConverterProcess::check_progress(Instant now) {
  if (failure_ || get_unanswered_count() == 0) return;
  const pid_t process_id = program_->get_process_id();
  const Duration cpu_time = read_cpu_time(process_id);
  if (!wait_) wait_ = Wait{now, cpu_time, now, cpu_time};
  if (std::exchange(wait_->last_cpu_time, cpu_time) != cpu_time || is_runnable_or_reading(process_id))
    wait_->last_activity_time = now;
  // The first request includes the start of the program.
  const bool is_spinning =
      has_answered_ && cpu_time - wait_->start_cpu_time > min_request_cpu_time + max_request_span * cores_;
  if (is_spinning || now - wait_->last_activity_time >= idle_timeout ||
      now - wait_->start_time >= answer_timeout)
    record_failure(fmt::format("has not answered for {} ms", (now - wait_->start_time) / 1ms));
}

void ConverterProcess::record_failure(std::string_view cause) {
  failure_ = fmt::format("{} {}", converter_program_name, cause);
  pool_.launcher.get_poller().remove(program_->get_socket());
}

void ConverterProcess::handle_events() {
  flush_requests();
  try {
    read_results();
  } catch (const ProtocolError& error) {
    record_failure(error.what());
  }
  const std::function<void()> on_change = on_change_;
  on_change();
}

void ConverterProcess::read_results() {
  std::array<uint8_t, 64 * 1024> buffer;
  const ssize_t size = recv(program_->get_socket(), buffer.data(), buffer.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (size <= 0) throw ProtocolError(program_->describe_exit());
  wait_.reset();
  has_answered_ = true;
  splitter_.add_input(Bytes::copy_from(ByteSpan(buffer).first(size)));
  while (const std::optional<Frame> frame = splitter_.take_frame(max_queued_media_size)) {
    if (get_unanswered_count() == 0) throw ProtocolError("sent a result without a request");
    handle_result(decode<ConversionResult>(frame->body));
  }
}

void ConverterProcess::handle_result(ConversionResult result) {
  // A decoder that starts later may output a picture in an earlier result than its predecessor would have.
  std::ranges::move(result.frames, std::back_inserter(replayed_frames_));
  if (replayed_count_ > 0) {
    --replayed_count_;
    return;
  }
  result.frames = std::exchange(replayed_frames_, {});
  history_.add_result(result);
  --unanswered_count_;
  if (retried_count_ > 0) --retried_count_;
  if (discarded_count_ == 0) {
    results_.push_back(std::move(result));
  } else {
    --discarded_count_;
  }
}

// A failed write needs no handling, because the next read reports the exit.
void ConverterProcess::flush_requests() {
  send_queue(program_->get_socket(), requests_);
  pool_.launcher.get_poller().set_events(program_->get_socket(),
                                         requests_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
}

}  // namespace tracksplit
