#pragma once

#include "adapters/directory/directory_view.h"
#include "adapters/directory/routes.h"
#include "adapters/links/link.h"
#include "protocol/peer/watch_messages.h"

namespace tracksplit {

/// Answers, from a merger's view, the nodes that have no coordinator.
class ViewServer {
 public:
  ViewServer(const DirectoryView& view, NodeId self) : view_(view), self_(self) {}

  /// Call it after each update of the view.
  void handle_update(bool has_node_change, bool is_from_coordinator);
  const RouteTable& get_routes();

  void answer_request(Link& link, const FetchName& request, bool has_coordinator);
  void answer_request(Link& link, const FetchDirectory& request, bool has_coordinator);

 private:
  const DirectoryView& view_;
  const NodeId self_;
  /// Empty until it is needed.
  std::optional<RouteTable> routes_;
  /// See NameEntries. It holds for the names whose routes this merger keeps.
  ChannelId next_channel_id_ = ChannelId::none;
};

}  // namespace tracksplit
