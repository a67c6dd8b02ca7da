#pragma once

#include "base/core/lifetime.h"
#include "base/net/runtime.h"
#include "roles/coordinator/events/event_log.h"

namespace tracksplit {

/// Posts `page` to the operator's receiver without blocking. `on_done` runs once, on the runtime's thread and
/// never inside the call, with the cause of a failure or an empty string.
using EventSender =
    std::function<void(const EventPage& page, std::function<void(std::string error)> on_done)>;

/// Delivers every committed event at least once and in order. Its cursor is stored, so the next active
/// coordinator continues where this one stopped.
class WebhookDelivery {
 public:
  /// Without a stored cursor, it starts after the events that `log` has now.
  WebhookDelivery(Runtime& runtime, const EventLog& log, EventSender send_events,
                  const std::vector<StoreWrite>& stored_entries);

  /// Does nothing while a request or the delay after a failure is pending.
  void send_next_page();
  void take_writes(std::vector<StoreWrite>& writes);

  size_t count_pending_events() const;
  uint64_t get_failure_count() const { return failure_count_; }

 private:
  void send_page();
  void handle_result(const std::string& error);

  Runtime& runtime_;
  const EventLog& log_;
  EventSender send_events_;
  uint64_t cursor_ = 0;
  std::optional<uint64_t> stored_cursor_;
  /// Repeated unchanged until the receiver accepts it.
  std::optional<EventPage> page_;
  Duration retry_delay_{};
  uint64_t failure_count_ = 0;
  std::unique_ptr<Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
