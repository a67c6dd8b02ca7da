#pragma once

#include <set>
#include <unordered_map>

#include "adapters/directory/directory_view.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/watch_messages.h"
#include "roles/coordinator/metadata/bucket_cache.h"

namespace tracksplit {

/// Holds the committed directory, and keeps each subscribed node's part of it current. Nodes and blocks go to
/// all but the processors. A channel's entry goes to the mergers, and to the ingests and edges that watch its
/// name.
class DirectoryPublisher {
 public:
  struct Subscriber {
    NodeId node = NodeId::none;
    Role role = Role::coordinator;
    std::set<std::string> watched_names;
  };

  DirectoryPublisher(LinkPool& links, DirectoryUpdate snapshot);

  const DirectoryView& get_view() const { return view_; }
  const std::map<LinkId, Subscriber>& get_subscribers() const { return subscribers_; }

  /// Sends what `registration` lacks of the node's part, and every later change.
  void add_subscriber(Link& link, const RegisterNode& registration);
  void remove_subscriber(LinkId link);
  /// `link_id` must be subscribed. Throws ProtocolError beyond the limits of `request`.
  void watch_names(LinkId link_id, const WatchNames& request);
  /// Applies a committed delta and sends it to the subscribers.
  void publish(const DirectoryUpdate& update);

 private:
  /// What one subscriber gets of the channels of an update.
  struct ChannelChanges {
    /// Each with whether its configuration is sent too.
    std::vector<std::pair<const ChannelEntry*, bool>> entries;
    std::vector<ChannelId> removed_ids;
  };

  void remove_watcher(LinkId link, const std::string& name);
  /// Returns the subscribers that get `entry`.
  std::vector<LinkId> list_recipients(const ChannelEntry& entry) const;
  /// Call it before `update` is applied to `view_`.
  std::map<LinkId, ChannelChanges> distribute_channels(const DirectoryUpdate& update) const;
  ChannelChanges list_missing_entries(const Subscriber& merger, const std::vector<EntryStamp>& held) const;
  static void send_update(Link& link, DirectoryUpdate update, const ChannelChanges& changes);
  /// Call it before `update` is applied to `view_`.
  void update_processors(const DirectoryUpdate& update);

  LinkPool& links_;
  DirectoryView view_;
  BucketCache buckets_{view_};
  std::map<LinkId, Subscriber> subscribers_;
  std::map<NodeId, LinkId> merger_links_;
  std::unordered_map<std::string, std::vector<LinkId>> watchers_;
};

}  // namespace tracksplit
