#pragma once

#include "adapters/directory/directory_view.h"
#include "adapters/links/link_pool.h"

namespace tracksplit {

/// Holds the committed directory and keeps each subscribed node's view equal to it.
class DirectoryPublisher {
 public:
  struct Subscriber {
    NodeId node = NodeId::none;
    Role role = Role::coordinator;
  };

  DirectoryPublisher(LinkPool& links, DirectoryUpdate snapshot);

  const DirectoryView& get_view() const { return view_; }
  const std::map<LinkId, Subscriber>& get_subscribers() const { return subscribers_; }

  /// Sends the current view, and every later update.
  void add_subscriber(Link& link, const RegisterNode& registration);
  void remove_subscriber(LinkId link) { subscribers_.erase(link); }
  /// Applies a committed delta and sends it to the subscribers.
  void publish(const DirectoryUpdate& update);

 private:
  /// Returns an update of the current version without entries.
  DirectoryUpdate make_empty_update() const;

  LinkPool& links_;
  DirectoryView view_;
  /// The encoded snapshot of `view_`, or empty until a subscriber needs it.
  Bytes encoded_snapshot_;
  std::map<LinkId, Subscriber> subscribers_;
};

}  // namespace tracksplit
