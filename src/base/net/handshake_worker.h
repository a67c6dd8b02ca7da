#pragma once

#include <list>
#include <thread>

#include "base/core/retry_policy.h"
#include "base/net/handshake_pool.h"
#include "base/net/poller.h"
#include "base/net/task_queue.h"

namespace tracksplit {

/// One thread of a HandshakePool.
class HandshakeWorker {
 public:
  /// Accepted connections whose ClientHello is waiting. They take less than max_handshake_queue_time.
  static constexpr size_t max_queued_count = 1024;
  /// Connections that wait for their peer. The oldest gives way, so that silent ones cannot keep others out.
  static constexpr size_t max_idle_count = 2048;

  /// Throws std::system_error.
  HandshakeWorker(const TlsContext& tls, size_t thread_index, HandshakeCounts& counts);

  /// Other threads may call these three.
  void post_handshake(std::shared_ptr<Handshake> handshake);
  size_t get_load() const { return load_; }
  static void report_result(const std::shared_ptr<Handshake>& handshake, std::string failure_reason);

 private:
  struct Entry;
  /// Ordered by Entry::insertion_time.
  using EntryList = std::list<Entry>;
  struct Entry {
    std::shared_ptr<Handshake> handshake;
    EntryList* list;
    Instant insertion_time;
    /// For an accepted connection. The owner of a dialed one has its own timeout.
    Instant deadline;

    int get_socket() const { return handshake->connection_.socket.get(); }
  };
  using Position = EntryList::iterator;

  void run_thread(const std::stop_token& stop_token);
  void add_handshake(std::shared_ptr<Handshake> handshake);
  void handle_events(Position entry, uint32_t events);
  void advance_handshake(Position entry);
  void move_entry(Position entry, EntryList& list);
  void refuse_handshake(Position entry);
  void finish_handshake(Position entry, std::string failure_reason);

  const TlsContext& tls_;
  const size_t thread_index_;
  HandshakeCounts& counts_;
  /// The handshakes that have been posted and are not finished.
  std::atomic<size_t> load_ = 0;
  Poller poller_;
  TaskQueue tasks_;
  /// Accepted connections that wait for their peer, and dialed ones that do.
  EntryList idle_entries_;
  EntryList dialed_entries_;
  /// Those that wait for this thread: for their first step as a server, and for any other step.
  EntryList queued_entries_;
  EntryList urgent_entries_;
  RetryBudget refusal_log_budget_{1, 10s};
  RetryBudget failure_log_budget_{4, 10s};
  std::jthread thread_;
};

}  // namespace tracksplit
