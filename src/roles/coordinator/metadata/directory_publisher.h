#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "adapters/directory/directory_view.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/watch_messages.h"
#include "roles/coordinator/metadata/bucket_cache.h"
#include "roles/coordinator/metadata/merger_entries.h"

namespace tracksplit {

/// Holds the committed directory, and keeps each subscribed node's part of it current. Nodes and blocks go to
/// all but the processors. A channel's entry goes to its MergerEntries, and to the ingests and edges that
/// watch its name.
class DirectoryPublisher {
 public:
  struct Subscriber {
    NodeId node = NodeId::none;
    Role role = Role::coordinator;
    absl::flat_hash_set<std::string> watched_names;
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
    /// Those of `entries` that the merger gets for the last time, so that it deletes a log which they
    /// exclude.
    std::vector<ChannelId> dropped_ids;
  };

  /// What the subscribers had of an entry before an update.
  struct PreviousEntry {
    std::set<NodeId> mergers;
    bool is_changed = true;
    bool has_same_config = false;
  };
  struct Watchers {
    std::vector<LinkId> links;
    /// Without and with configurations; empty until it is needed. After a failover, every watcher asks.
    std::array<std::optional<uint64_t>, 2> digests;
  };
  using Distribution = std::map<LinkId, ChannelChanges>;

  void remove_watcher(LinkId link, const std::string& name);
  std::span<const LinkId> list_watchers(const std::string& name) const;
  void reset_digests(const std::string& name);
  /// Applies `update` to `view_`, and returns who gets which of its entries, and of the routes that it moves.
  Distribution apply_update(const DirectoryUpdate& update);
  void distribute_entry(const ChannelEntry& entry, const PreviousEntry& previous,
                        Distribution& distribution) const;
  ChannelChanges list_missing_entries(const RegisterNode& merger) const;
  void send_update(Link& link, DirectoryUpdate update, const ChannelChanges& changes) const;
  /// Call it before `update` is applied to `view_`.
  void update_processors(const DirectoryUpdate& update);

  LinkPool& links_;
  DirectoryView view_;
  BucketCache buckets_{view_};
  MergerEntries merger_entries_{view_};
  std::map<LinkId, Subscriber> subscribers_;
  std::map<NodeId, LinkId> merger_links_;
  absl::flat_hash_map<std::string, Watchers> watchers_;
};

}  // namespace tracksplit
