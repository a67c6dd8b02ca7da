#include "roles/edge/write_group.h"

#include <algorithm>

#include "base/core/prefetch.h"

namespace tracksplit {
namespace {

/// Writing to this many sockets takes a few milliseconds. Larger groups cost no less per viewer.
constexpr size_t max_member_count = 256;
/// A backlog, as after a stall, is sent in parts of about this size, one per iteration. A socket would take
/// only some of a larger write, and copying the rest for each viewer would keep the edge from ever catching
/// up.
constexpr size_t backlog_write_size = 64 * 1024;
/// With a slice each for audio, video and their headers.
constexpr BundleIndex max_bundles_per_write = SharedFrames::max_slice_count / 8;
constexpr size_t prefetch_distance = 8;

bool is_healthy(const Feed& feed, size_t output_index) {
  const BundleCache& cache = *feed.get_cache();
  const bool is_exhausted =
      feed.is_replaced() && cache.get_released_end(output_index) == cache.get_received_end(output_index);
  return !feed.get_range() && !feed.get_error() && !feed.is_ended() && !is_exhausted &&
         feed.get_suspension_reason(output_index).empty() && feed.get_status() == FeedStatus{};
}

bool has_backlog(const Connection& connection) {
  return connection.get_queued_size() >= max_viewer_queue_size;
}

}  // namespace

WriteGroup::WriteGroup(WriteGroupPool& pool, Feed& feed, size_t output_index, ViewerProtocol protocol,
                       uint64_t phase)
    : pool_(pool),
      feed_(feed),
      output_index_(output_index),
      protocol_(protocol),
      phase_(phase),
      next_bundle_(feed.get_cache()->get_released_end(output_index)),
      last_send_time_(pool.runtime_.now()),
      timer_(pool.runtime_.create_timer([this] { handle_feed_change(); })) {
  feed.attach_to_output(*this, output_index);
  timer_->start_at(last_send_time_ + viewer_heartbeat_interval);
}

void WriteGroup::handle_feed_change() {
  const BundleCache& cache = *feed_.get_cache();
  if (!is_healthy(feed_, output_index_) || next_bundle_ < cache.get_first_index())
    return release_members(std::exchange(entries_, {}));
  const BundleIndex end = cache.get_released_end(output_index_);
  if (next_bundle_ == end) return send_heartbeats();
  if (hold_bundles(end)) return;
  // Only the first write of an iteration is shared.
  const Instant now = pool_.runtime_.now();
  if (now == last_send_time_) return timer_->start_at(now + 1us);
  send_bundles(limit_write(end));
}

void WriteGroup::remove_member(const Member& member) {
  const auto entry = std::ranges::find(entries_, &member, &Entry::member);
  TRACKSPLIT_CHECK(entry != entries_.end());
  entries_.erase(entry);
  if (entries_.empty()) pool_.destroy_group(*this);
}

BundleIndex WriteGroup::count_bundles_per_write() const {
  return 1 + pool_.get_write_interval() / feed_.get_frame_interval();
}

BundleIndex WriteGroup::limit_write(BundleIndex end) const {
  end = std::min(end, next_bundle_ + max_bundles_per_write);
  const BundleIndex min_end = next_bundle_ + count_bundles_per_write();
  size_t size = 0;
  for (BundleIndex index = next_bundle_; index < end; ++index) {
    size += feed_.get_cache()->get_entry(index).video.size();
    if (index >= min_end && size > backlog_write_size) return index;
  }
  return end;
}

bool WriteGroup::hold_bundles(BundleIndex end) {
  // Every bundles_per_write-th bundle triggers a write. The timer triggers it only if that bundle is late.
  const Duration interval = pool_.get_write_interval();
  const BundleIndex bundles_per_write = count_bundles_per_write();
  if ((next_bundle_ + phase_) / bundles_per_write != (end + phase_) / bundles_per_write) return false;
  const Instant now = pool_.runtime_.now();
  if (!hold_deadline_) {
    hold_deadline_ = now + interval;
    timer_->start_at(*hold_deadline_);
  }
  return now < *hold_deadline_;
}

void WriteGroup::send_bundles(BundleIndex end) {
  const SharedFramesPointer frames =
      feed_.collect_frames(protocol_, output_index_, {next_bundle_, end}, announced_format_);
  if (frames->slices.size() > SharedFrames::max_slice_count)
    return release_members(std::exchange(entries_, {}));

  std::vector<Entry> slow_entries;
  size_t kept_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (index + prefetch_distance < entries_.size())
      prefetch_object(*entries_[index + prefetch_distance].connection);
    Entry entry = entries_[index];
    // If the member's cursor were behind the group's, the write would skip a bundle.
    TRACKSPLIT_CHECK(next_bundle_ <= entry.next_bundle);
    if (has_backlog(*entry.connection) || (entry.is_adaptive && !entry.member->can_share_writes())) {
      slow_entries.push_back(entry);
      continue;
    }
    if (entry.next_bundle == next_bundle_) {
      entry.connection->send_shared(frames);
    } else if (entry.next_bundle < end) {
      AnnouncedFormat unknown_format;
      entry.connection->send_shared(
          feed_.collect_frames(protocol_, output_index_, {entry.next_bundle, end}, unknown_format));
    }
    if (entry.next_bundle < end) pool_.sent_bundle_count_ += end - std::exchange(entry.next_bundle, end);
    entries_[kept_count++] = entry;
  }
  entries_.resize(kept_count);
  pool_.write_count_ += kept_count;
  next_bundle_ = end;
  hold_deadline_.reset();
  last_send_time_ = pool_.runtime_.now();
  const bool has_remainder = end < feed_.get_cache()->get_released_end(output_index_);
  timer_->start_at(last_send_time_ + (has_remainder ? 1us : viewer_heartbeat_interval));
  release_members(slow_entries);
}

void WriteGroup::send_heartbeats() {
  const Instant now = pool_.runtime_.now();
  if (now - last_send_time_ < viewer_heartbeat_interval) return;
  for (const Entry& entry : entries_) {
    if (entry.connection->get_queued_size() == 0) send_to_viewer(*entry.connection, protocol_, Heartbeat{});
  }
  last_send_time_ = now;
  timer_->start_at(now + viewer_heartbeat_interval);
}

void WriteGroup::release_members(const std::vector<Entry>& entries) {
  // handle_group_exit may add its member to a group again, so an empty group is destroyed before those calls.
  const Instant last_send_time = last_send_time_;
  if (entries_.empty()) pool_.destroy_group(*this);
  for (const Entry& entry : entries) entry.member->handle_group_exit(entry.next_bundle, last_send_time);
}

WriteGroup* WriteGroupPool::add_member(WriteGroup::Member& member, Connection& connection, Feed& feed,
                                       size_t output_index, ViewerProtocol protocol, bool is_adaptive) {
  if (!is_healthy(feed, output_index) || has_backlog(connection)) return nullptr;
  std::list<WriteGroup>& groups = groups_[&feed];
  auto group = std::ranges::find_if(groups, [&](const WriteGroup& candidate) {
    return candidate.output_index_ == output_index && candidate.protocol_ == protocol &&
           candidate.entries_.size() < max_member_count;
  });
  if (group == groups.end())
    group = groups.emplace(groups.end(), *this, feed, output_index, protocol, groups.size());
  // The new member may not have had the audio header yet.
  group->announced_format_.reset();
  group->entries_.push_back(
      {&connection, &member, feed.get_cache()->get_released_end(output_index), is_adaptive});
  return &*group;
}

void WriteGroupPool::destroy_group(const WriteGroup& group) {
  const auto found = groups_.find(&group.feed_);
  found->second.remove_if([&](const WriteGroup& candidate) { return &candidate == &group; });
  if (found->second.empty()) groups_.erase(found);
}

}  // namespace tracksplit
