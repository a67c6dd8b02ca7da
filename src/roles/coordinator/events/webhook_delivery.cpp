#include "roles/coordinator/events/webhook_delivery.h"

#include <spdlog/spdlog.h>

#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr const char* cursor_key = "webhook_cursor";
constexpr Duration min_retry_delay = 1s;
constexpr Duration max_retry_delay = 30s;

}  // namespace

WebhookDelivery::WebhookDelivery(Runtime& runtime, const EventLog& log, EventSender send_events,
                                 const std::vector<StoreWrite>& stored_entries)
    : runtime_(runtime),
      log_(log),
      send_events_(std::move(send_events)),
      retry_timer_(runtime.create_timer([this] { send_page(); })) {
  const auto entry = std::ranges::find(stored_entries, cursor_key, &StoreWrite::key);
  if (entry != stored_entries.end()) stored_cursor_ = decode_value<uint64_t>(*entry);
  cursor_ = stored_cursor_.value_or(log.list_events({.max_count = 0}).next_cursor);
}

void WebhookDelivery::send_next_page() {
  if (page_) return;
  EventPage page = log_.list_events({.cursor = cursor_});
  if (page.events.empty()) return;
  page_ = std::move(page);
  send_page();
}

void WebhookDelivery::send_page() {
  send_events_(*page_, lifetime_.guard_callback([this](const std::string& error) { handle_result(error); }));
}

void WebhookDelivery::handle_result(const std::string& error) {
  if (error.empty()) {
    cursor_ = std::exchange(page_, std::nullopt)->next_cursor;
    retry_delay_ = 0us;
    return send_next_page();
  }
  ++failure_count_;
  retry_delay_ = std::clamp(2 * retry_delay_, min_retry_delay, max_retry_delay);
  spdlog::warn("the webhook failed: cause={:?} retry_delay_s={}", error, retry_delay_ / 1s);
  retry_timer_->start_at(runtime_.now() + retry_delay_);
}

void WebhookDelivery::take_writes(std::vector<StoreWrite>& writes) {
  if (std::exchange(stored_cursor_, cursor_) != cursor_)
    writes.push_back({cursor_key, encode_value(cursor_)});
}

size_t WebhookDelivery::count_pending_events() const {
  const auto& events = log_.get_events();
  return events.end() - std::ranges::upper_bound(events, cursor_, {}, &ClusterEvent::id);
}

}  // namespace tracksplit
