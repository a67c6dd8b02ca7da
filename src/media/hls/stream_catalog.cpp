#include "media/hls/stream_catalog.h"

namespace tracksplit {
namespace {

constexpr Duration unused_stream_timeout = 30s;
/// The shortest time between two streams of one name, which bounds the work that requests can cause.
constexpr Duration restart_interval = 1s;
constexpr Duration expiry_interval = 250ms;

}  // namespace

StreamCatalog::StreamCatalog(Runtime& runtime, HlsStream::Connector connect, size_t max_stream_count,
                             ChangeHandler on_change)
    : runtime_(runtime),
      connect_(std::move(connect)),
      max_stream_count_(max_stream_count),
      on_change_(std::move(on_change)),
      expiry_timer_(runtime, expiry_interval, [this] { expire_entries(); }) {}

std::shared_ptr<StreamCatalog::Entry> StreamCatalog::get_entry(const Key& key, ChannelId incarnation,
                                                               Instant now) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Entry> entry;
  for (auto [item, end] = entries_.equal_range(key); item != end; ++item) {
    const Entry& candidate = *item->second;
    if (incarnation == ChannelId::none) {
      if (candidate.is_default) entry = item->second;
    } else if (candidate.incarnation == incarnation || candidate.requested_incarnation == incarnation) {
      entry = item->second;
      break;
    }
  }
  // Only the edge knows whether a later incarnation follows a finished stream.
  if (entry == nullptr ||
      (incarnation == ChannelId::none && entry->is_finished && now - entry->start_time >= restart_interval))
    entry = add_entry(key, incarnation, now);
  if (entry != nullptr) entry->last_request_time = now;
  return entry;
}

void StreamCatalog::mark_expired_entries(
    const std::function<bool(const std::string& name, ChannelId)>& is_retained) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : entries_)
    entry->is_expired = entry->is_finished && !is_retained(key.first, entry->incarnation);
}

void StreamCatalog::set_access_rules(AccessRules rules) {
  const std::lock_guard lock(mutex_);
  // A stream briefly outlives its directory entry, which recorded the stop.
  for (const auto& [name, entry] : entries_) {
    if (const ChannelId id = entry->incarnation;
        rules_ != nullptr && rules_->stopped_incarnations.contains(id))
      rules.stopped_incarnations.insert(id);
  }
  rules_ = std::make_shared<AccessRules>(std::move(rules));
}

std::shared_ptr<const AccessRules> StreamCatalog::get_access_rules() const {
  const std::lock_guard lock(mutex_);
  return rules_;
}

void StreamCatalog::set_other_edges(std::vector<std::string> http_addresses) {
  const std::lock_guard lock(mutex_);
  other_edges_ = std::move(http_addresses);
}

std::vector<std::string> StreamCatalog::get_other_edges() const {
  const std::lock_guard lock(mutex_);
  return other_edges_;
}

std::shared_ptr<StreamCatalog::Entry> StreamCatalog::add_entry(const Key& key, ChannelId incarnation,
                                                               Instant now) {
  // Requests for names that are not live must not use up the limit.
  if (entries_.size() >= max_stream_count_) {
    std::erase_if(entries_, [this](const auto& item) {
      if (!item.second->has_failed) return false;
      // The packaging thread may still be inside the call in which the stream failed.
      runtime_.post([entry = item.second] {});
      return true;
    });
  }
  if (entries_.size() >= max_stream_count_) return nullptr;
  auto entry = std::make_shared<Entry>();
  entry->requested_incarnation = incarnation;
  entry->is_default = incarnation == ChannelId::none;
  entry->start_time = now;
  entry->stream = std::make_unique<HlsStream>(
      connect_, key.first,
      [this, &changed = *entry](const NamedRendition* rendition) {
        changed.incarnation = changed.stream->get_incarnation();
        changed.is_finished = changed.stream->is_finished();
        changed.has_failed = changed.stream->get_error().has_value();
        on_change_(changed, rendition != nullptr ? rendition->name : "");
      },
      incarnation, key.second);
  entries_.emplace(key, entry);
  runtime_.post([entry] { entry->stream->start_packaging(); });
  return entry;
}

void StreamCatalog::expire_entries() {
  // These references move the streams' locking and destruction out of the catalog's lock.
  std::vector<std::shared_ptr<Entry>> visited;
  std::unique_lock lock(mutex_);
  for (auto item = entries_.begin(); item != entries_.end();) {
    const bool is_referenced = item->second.use_count() > 1;
    const Entry& entry = *visited.emplace_back(item->second);
    const auto original = std::find_if(entries_.lower_bound(item->first), item, [&](const auto& other) {
      return other.second->incarnation == entry.incarnation && !other.second->has_failed;
    });
    const bool is_duplicate = original != item && entry.incarnation != ChannelId::none;
    if (is_duplicate && !is_referenced) {
      original->second->is_default |= entry.is_default;
      original->second->last_request_time =
          std::max(original->second->last_request_time, entry.last_request_time);
    }
    const bool has_failed = entry.has_failed && runtime_.now() - entry.start_time >= restart_interval;
    const bool is_unused = runtime_.now() - entry.last_request_time >= unused_stream_timeout;
    // A failed or finished stream has no connections, so any thread may destroy it.
    const bool is_removed = has_failed || entry.is_expired || (!is_referenced && (is_duplicate || is_unused));
    item = is_removed ? entries_.erase(item) : std::next(item);
  }
  lock.unlock();
  for (const std::shared_ptr<Entry>& entry : visited) entry->stream->advance_time(expiry_interval);
}

}  // namespace tracksplit
