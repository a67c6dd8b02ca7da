#include "roles/coordinator/events/event_log.h"

#include "base/core/check.h"
#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr std::string_view key_prefix = "event/";
constexpr const char* pending_key = "pending_events";
constexpr size_t max_field_size = 400;
constexpr size_t max_pending_event_count = 256;

struct StoredEvents {
  static constexpr size_t base_field_count = 1;
  std::vector<ClusterEvent> events;
  /// Of the event before the first one; zero if there was none.
  uint64_t previous_id = 0;
};

void shorten_fields(ClusterEvent& event) {
  for (std::string* field : {&event.channel, &event.reason, &event.text})
    field->resize(std::min(field->size(), max_field_size));
}

std::string make_key(const ClusterEvent& first_event) {
  return fmt::format("{}{:016x}", key_prefix, first_event.id);
}

}  // namespace

EventLog::EventLog(const std::vector<StoreWrite>& stored_entries) {
  for (const StoreWrite& entry : stored_entries) {
    if (entry.key == pending_key) stored_pending_events_ = decode_value<StoredEvents>(entry).events;
    if (!entry.key.starts_with(key_prefix)) continue;
    auto stored = decode_value<StoredEvents>(entry);
    if (committed_.empty()) last_deleted_id_ = stored.previous_id;
    std::ranges::move(stored.events, std::back_inserter(committed_));
  }
  if (!committed_.empty()) last_id_ = committed_.back().id;
  for (const ClusterEvent& event : stored_pending_events_) append_event(event);
}

void EventLog::append_event(ClusterEvent event) {
  // Event ids follow the wall clock, so a reader's cursor stays valid even if the store is erased or rolled
  // back.
  event.id = last_id_ = std::max<uint64_t>(last_id_ + 1, std::max(event.time, 0us) / 1us);
  shorten_fields(event);
  uncommitted_.push_back(std::move(event));
}

void EventLog::take_writes(std::vector<StoreWrite>& writes, std::vector<ClusterEvent> pending_events) {
  TRACKSPLIT_CHECK(added_count_ == 0 && deleted_count_ == 0);
  pending_events.resize(std::min(pending_events.size(), max_pending_event_count));
  std::ranges::for_each(pending_events, shorten_fields);
  if (pending_events != stored_pending_events_) {
    writes.push_back({pending_key, pending_events.empty() ? "" : encode_value(StoredEvents{pending_events})});
    stored_pending_events_ = std::move(pending_events);
  }
  added_count_ = std::min(uncommitted_.size(), max_events_per_transaction);
  if (added_count_ == 0) return;
  const size_t end = committed_.size() + added_count_;
  StoredEvents stored;
  for (size_t index = committed_.size() - committed_.size() % events_per_key; index < end; ++index) {
    if (stored.events.empty()) stored.previous_id = index == 0 ? last_deleted_id_ : get_event(index - 1).id;
    stored.events.push_back(get_event(index));
    if (stored.events.size() < events_per_key && index + 1 < end) continue;
    writes.push_back({make_key(stored.events.front()), encode_value(stored)});
    stored.events.clear();
  }
  for (; end - deleted_count_ > max_key_count * events_per_key; deleted_count_ += events_per_key)
    writes.push_back({make_key(committed_[deleted_count_]), ""});
}

void EventLog::handle_commit() {
  for (; deleted_count_ != 0; --deleted_count_) {
    last_deleted_id_ = committed_.front().id;
    committed_.pop_front();
  }
  for (; added_count_ != 0; --added_count_) {
    committed_.push_back(std::move(uncommitted_.front()));
    uncommitted_.pop_front();
  }
}

EventPage EventLog::list_events(const EventQuery& query) const {
  const uint64_t cursor = query.cursor.value_or(0);
  // A successor of this coordinator may have issued the cursor. After a rollback, the next event shows the
  // gap.
  if (cursor > (committed_.empty() ? 0 : committed_.back().id)) return {.next_cursor = cursor};
  const ptrdiff_t max_count = std::min(query.max_count, max_event_page_size);
  const auto limit = query.end_id == 0
                         ? committed_.end()
                         : std::ranges::lower_bound(committed_, query.end_id, {}, &ClusterEvent::id);
  const auto first =
      query.cursor ? std::ranges::upper_bound(committed_.begin(), limit, *query.cursor, {}, &ClusterEvent::id)
                   : limit - std::min(max_count, limit - committed_.begin());
  const auto end = first + std::min(max_count, limit - first);
  const uint64_t previous_id = first == committed_.begin() ? last_deleted_id_ : std::prev(first)->id;
  return {.events = {first, end},
          .next_cursor = first == end ? previous_id : std::prev(end)->id,
          .has_more = end != committed_.end(),
          .has_gap = cursor != 0 && cursor != previous_id};
}

}  // namespace tracksplit
