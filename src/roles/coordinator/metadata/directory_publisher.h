#pragma once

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
  /// The entries that have changed since this coordinator took over.
  struct Changes {
    ViewVersion base_version;
    std::set<NodeId> nodes;
    std::set<ChannelId> channels;
  };

  void record_changes(const DirectoryUpdate& update);
  DirectoryUpdate make_update(const Changes& changes) const;
  /// Returns an update of the current version without entries.
  DirectoryUpdate make_empty_update() const;

  LinkPool& links_;
  DirectoryView view_;
  ViewSigner signer_;
  std::string signature_;
  /// The encoded snapshot of `view_`, or empty until a subscriber needs it.
  Bytes encoded_snapshot_;
  /// Spares every node a snapshot after a failover. Dropped once it saves nothing.
  std::optional<Changes> changes_;
  std::map<LinkId, Subscriber> subscribers_;
};

}  // namespace tracksplit
