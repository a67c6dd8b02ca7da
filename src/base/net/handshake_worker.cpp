#include "base/net/handshake_worker.h"

#include <spdlog/spdlog.h>

#include "base/core/helper_thread.h"
#include "base/core/timing.h"
#include "base/net/loop_thread.h"
#include "base/net/monotonic_clock.h"

namespace tracksplit {
namespace {

constexpr Duration handshake_timeout = default_timing.close_timeout;
/// Bounds the posted handshakes too, while the thread gets no CPU time.
constexpr size_t max_load = 2 * HandshakeWorker::max_queued_count + HandshakeWorker::max_idle_count;
/// With more viewers waiting, none gets a ticket. It would only pay off at a later visit to this process.
constexpr size_t max_ticket_queue_size = 32;
constexpr const char* refusal_reason = "too many TLS handshakes are waiting";
constexpr const char* close_reason = "connection closed by the peer during the TLS handshake";

}  // namespace

HandshakeWorker::HandshakeWorker(const TlsContext& tls, size_t thread_index, HandshakeCounts& counts)
    : tls_(tls), thread_index_(thread_index), counts_(counts) {
  poller_.add(tasks_.get_descriptor(), EPOLLIN, [this](uint32_t) { tasks_.run_tasks(); });
  thread_ = start_helper_thread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
}

void HandshakeWorker::post_handshake(std::shared_ptr<Handshake> handshake) {
  if (load_ >= max_load && handshake->dialed_address_.empty()) {
    ++counts_.refused_count;
    return report_result(handshake, refusal_reason);
  }
  ++load_;
  tasks_.post([this, handshake = std::move(handshake)]() mutable { add_handshake(std::move(handshake)); });
}

void HandshakeWorker::report_result(const std::shared_ptr<Handshake>& handshake, std::string failure_reason) {
  handshake->failure_reason_ = std::move(failure_reason);
  std::exchange(handshake->on_finished_, nullptr)(handshake);
}

void HandshakeWorker::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "handshake");
  // Joins must not delay the viewers that are watching. Those viewers may depend on a link between nodes.
  const bool is_background = tls_.get_usage() == TlsUsage::server;
  if (is_background) LoopThread::lower_thread_priority();
  const std::stop_callback on_stop(stop_token, [this] { tasks_.post([] {}); });
  while (!stop_token.stop_requested()) {
    // Events are handled before each step, so refusals and closed peers never wait for the queue.
    const bool has_work = !urgent_entries_.empty() || !queued_entries_.empty();
    poller_.wait(has_work ? 0us : idle_entries_.empty() ? Duration(1h) : handshake_timeout / 10);
    const CoreClaim core(is_background ? CorePriority::background : CorePriority::none);
    poller_.dispatch_events();
    while (!idle_entries_.empty() && idle_entries_.front().deadline <= read_monotonic_clock())
      finish_handshake(idle_entries_.begin(), "TLS handshake timeout");
    EntryList& list = urgent_entries_.empty() ? queued_entries_ : urgent_entries_;
    if (list.empty()) continue;
    core.yield_to_foreground();
    advance_handshake(list.begin());
  }
}

void HandshakeWorker::add_handshake(std::shared_ptr<Handshake> handshake) {
  EntryList& list = handshake->dialed_address_.empty() ? idle_entries_ : urgent_entries_;
  const Instant now = read_monotonic_clock();
  const auto entry = list.insert(list.end(), {std::move(handshake), &list, now, now + handshake_timeout});
  poller_.add(entry->get_socket(), EPOLLIN | EPOLLRDHUP,
              [this, entry](uint32_t events) { handle_events(entry, events); });
  if (idle_entries_.size() > max_idle_count) refuse_handshake(idle_entries_.begin());
}

void HandshakeWorker::handle_events(Position entry, uint32_t events) {
  Handshake& handshake = *entry->handshake;
  handshake.last_progress_time_ = Instant::max();
  if (handshake.connection_.tls != nullptr) {
    if (entry->list != &urgent_entries_) move_entry(entry, urgent_entries_);
    return poller_.set_events(entry->get_socket(), 0);
  }
  // No handshake can finish without a second flight from the client.
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    ++counts_.skipped_count;
    return finish_handshake(entry, close_reason);
  }
  if (entry->list != &idle_entries_) return;
  if (queued_entries_.size() >= max_queued_count ||
      (!queued_entries_.empty() &&
       read_monotonic_clock() - queued_entries_.front().insertion_time > max_handshake_queue_time)) {
    return refuse_handshake(entry);
  }
  move_entry(entry, queued_entries_);
  poller_.set_events(entry->get_socket(), EPOLLRDHUP);
}

void HandshakeWorker::advance_handshake(Position entry) {
  Handshake& handshake = *entry->handshake;
  std::unique_ptr<TlsSession>& tls = handshake.connection_.tls;
  const int socket = entry->get_socket();
  if (tls == nullptr) {
    tls = std::make_unique<TlsSession>(tls_, handshake.dialed_address_, thread_index_);
    if (tls_.get_usage() == TlsUsage::server && queued_entries_.size() > max_ticket_queue_size)
      tls->omit_ticket();
  }
  std::string input;
  std::string failure_reason;
  try {
    if (!receive_plaintext(socket, tls.get(), input)) failure_reason = close_reason;
  } catch (const TlsError& error) {
    failure_reason = error.what();
    // The owner of an accepted connection never learns of it.
    if (handshake.dialed_address_.empty() && failure_log_budget_.take_token(read_monotonic_clock()))
      spdlog::info("refused a TLS handshake: address={} reason={:?}", get_remote_address(socket),
                   failure_reason);
  }
  // After a failure, this sends the alert. An established session may have input that is still useful.
  const bool is_established = failure_reason.empty() && tls->is_established();
  if (send_queue(socket, tls->get_output()) != 0 && !is_established && failure_reason.empty())
    failure_reason = close_reason;
  if (!failure_reason.empty()) return finish_handshake(entry, std::move(failure_reason));
  if (is_established) {
    ++(tls->is_resumed() ? counts_.resumed_count : counts_.full_count);
    handshake.connection_.input = Bytes::copy_from(input);
    return finish_handshake(entry, "");
  }
  const bool is_dialed = !handshake.dialed_address_.empty();
  // A peer that sends a byte at a time gets no more time than a silent one.
  if (!is_dialed && entry->deadline <= read_monotonic_clock())
    return finish_handshake(entry, "TLS handshake timeout");
  move_entry(entry, is_dialed ? dialed_entries_ : idle_entries_);
  handshake.last_progress_time_ = entry->insertion_time;
  poller_.set_events(socket, EPOLLIN | (tls->get_output().empty() ? 0U : EPOLLOUT));
}

void HandshakeWorker::move_entry(Position entry, EntryList& list) {
  list.splice(list.end(), *std::exchange(entry->list, &list), entry);
  entry->insertion_time = read_monotonic_clock();
}

void HandshakeWorker::refuse_handshake(Position entry) {
  ++counts_.refused_count;
  finish_handshake(entry, refusal_reason);
  if (!refusal_log_budget_.take_token(read_monotonic_clock())) return;
  spdlog::warn("refusing TLS handshakes: queued_count={} idle_count={}", queued_entries_.size(),
               idle_entries_.size());
}

void HandshakeWorker::finish_handshake(Position entry, std::string failure_reason) {
  poller_.remove(entry->get_socket());
  const std::shared_ptr<Handshake> handshake = std::move(entry->handshake);
  entry->list->erase(entry);
  --load_;
  handshake->last_progress_time_ = Instant::max();
  report_result(handshake, std::move(failure_reason));
}

}  // namespace tracksplit
