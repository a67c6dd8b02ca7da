#pragma once

#include <deque>
#include <set>

#include "adapters/directory/directory_view.h"
#include "adapters/links/link_pool.h"
#include "roles/coordinator/metadata/view_signer.h"

namespace tracksplit {

/// Holds the committed directory and keeps each subscribed node's view equal to it.
class DirectoryPublisher {
 public:
  struct Subscriber {
    NodeId node = NodeId::none;
    Role role = Role::coordinator;
  };

  DirectoryPublisher(LinkPool& links, DirectoryUpdate snapshot, ViewSigner signer);

  const DirectoryView& get_view() const { return view_; }
  const ViewSigner& get_signer() const { return signer_; }
  const std::map<LinkId, Subscriber>& get_subscribers() const { return subscribers_; }

  /// Sends the current view, and every later update.
  void add_subscriber(Link& link, const RegisterNode& registration);
  void remove_subscriber(LinkId link) { subscribers_.erase(link); }
  /// Applies a committed delta and sends it to the subscribers.
  void publish(const DirectoryUpdate& update);

 private:
  /// The entries that one update has changed.
  struct Changes {
    uint64_t previous_version_number = 0;
    std::vector<NodeId> nodes;
    std::vector<ChannelId> channels;

    size_t get_size() const { return 1 + nodes.size() + channels.size(); }
  };

  void record_changes(const DirectoryUpdate& update);
  /// Returns the delta from the node's view to the current one, if `history_` covers it.
  std::optional<DirectoryUpdate> make_delta(const RegisterNode& registration) const;
  /// Returns an update of the current version without entries.
  DirectoryUpdate make_empty_update() const;

  LinkPool& links_;
  DirectoryView view_;
  ViewSigner signer_;
  std::string signature_;
  /// The encoded snapshot of `view_`, or empty until a subscriber needs it.
  Bytes encoded_snapshot_;
  /// The latest updates, which spare a node the snapshot after a failover or an interrupted session. They are
  /// together no larger than the directory.
  std::deque<Changes> history_;
  size_t history_size_ = 0;
  std::map<LinkId, Subscriber> subscribers_;
};

}  // namespace tracksplit
