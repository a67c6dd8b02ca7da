#pragma once

#include <list>
#include <map>

#include "roles/edge/feed.h"
#include "roles/edge/write_interval_controller.h"

namespace tracksplit {

class WriteGroupPool;

/// Viewers of one output and protocol that are at the live end of a healthy feed. They share one cursor, one
/// timer and the frames of each write. A viewer in any other situation is handed back to its session.
class WriteGroup final : public FeedReader {
 public:
  class Member {
   public:
    virtual ~Member() = default;
    /// The member has been removed from its group, and continues on its own.
    virtual void handle_group_exit(BundleIndex next_bundle, Instant last_send_time) = 0;
    /// Asked before each write.
    virtual bool can_share_writes() = 0;
  };

  /// `phase` offsets the bundle indexes that trigger coalesced writes, so that a feed's groups alternate.
  WriteGroup(WriteGroupPool& pool, Feed& feed, size_t output_index, ViewerProtocol protocol, uint64_t phase);

  void handle_feed_change() override;
  uint32_t get_viewer_count() const override { return entries_.size(); }
  /// Destroys the group if `member` is its last.
  void remove_member(const Member& member);

 private:
  friend WriteGroupPool;
  struct Entry {
    Connection* connection;
    Member* member;
    /// Ahead of the group's cursor if the member joined while the group held bundles.
    BundleIndex next_bundle;
    /// If false, `member` is not asked before a write, which saves a cache miss.
    bool is_adaptive;
  };

  BundleIndex count_bundles_per_write() const;
  /// Returns the end of the next write, at most `end`.
  BundleIndex limit_write(BundleIndex end) const;
  /// Returns true if the unsent bundles below `end` should wait to share a write with the next one.
  bool hold_bundles(BundleIndex end);
  void send_bundles(BundleIndex end);
  void send_heartbeats();
  /// Hands `entries`, which have left `entries_`, back to their sessions. Destroys the group if it is empty.
  void release_members(const std::vector<Entry>& entries);

  WriteGroupPool& pool_;
  Feed& feed_;
  const size_t output_index_;
  const ViewerProtocol protocol_;
  AnnouncedFormat announced_format_;
  const uint64_t phase_;
  std::vector<Entry> entries_;
  BundleIndex next_bundle_;
  Instant last_send_time_;
  std::optional<Instant> hold_deadline_;
  std::unique_ptr<Timer> timer_;
};

/// The write groups of an edge.
class WriteGroupPool {
 public:
  WriteGroupPool(Runtime& runtime, const EdgeOptions& options)
      : runtime_(runtime), controller_(runtime, options) {}

  /// `connection` must have been sent all released bundles of the output. Returns null, and adds nothing, if
  /// the feed is not live and healthy, or the connection has a backlog.
  WriteGroup* add_member(WriteGroup::Member& member, Connection& connection, Feed& feed, size_t output_index,
                         ViewerProtocol protocol, bool is_adaptive);

  Duration get_write_interval() const { return controller_.get_interval(); }
  void maximize_write_interval() { controller_.maximize_interval(); }
  uint64_t get_sent_bundle_count() const { return sent_bundle_count_; }
  uint64_t get_write_count() const { return write_count_; }

 private:
  friend WriteGroup;

  void destroy_group(const WriteGroup& group);

  Runtime& runtime_;
  WriteIntervalController controller_;
  std::map<const Feed*, std::list<WriteGroup>> groups_;
  uint64_t sent_bundle_count_ = 0;
  uint64_t write_count_ = 0;
};

}  // namespace tracksplit
