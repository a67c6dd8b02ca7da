#pragma once

#include "roles/merger/channel_scheduler.h"

namespace tracksplit {

/// Collects the four kinds of message that make up nearly all of a merger's traffic, so that their channels'
/// state can be prefetched. Call handle_messages before any other event, which keeps the order of arrival.
class MessageBatch {
 public:
  MessageBatch(ChannelScheduler& channels, PeerTable& peers, LeaseTotals& counters)
      : channels_(channels), peers_(peers), counters_(counters) {}

  /// Returns false if `frame` is of another kind.
  bool add_frame(Link& link, const Frame& frame);
  void handle_messages();

 private:
  struct Item {
    /// Null if this merger has no replica of the channel.
    ChannelScheduler::Slot* slot = nullptr;
    NodeId peer = NodeId::none;
    /// Valid only for an InputUnit: a dialed link may be closed without a callback.
    Link* link = nullptr;
    ChannelAccess access;
    std::variant<WorkResult, InputUnit, Append, AppendReply> message;
  };

  template <class Message>
  void handle_message(const Item& item, Message message);

  ChannelScheduler& channels_;
  PeerTable& peers_;
  LeaseTotals& counters_;
  std::vector<Item> items_;
};

}  // namespace tracksplit
