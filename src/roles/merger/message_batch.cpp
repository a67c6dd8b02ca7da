#include "roles/merger/message_batch.h"

#include <spdlog/spdlog.h>

namespace tracksplit {
namespace {

/// Keeps the batch in the CPU's cache.
constexpr size_t max_item_count = 256;

}  // namespace

bool MessageBatch::add_frame(Link& link, const Frame& frame) {
  using Kind = ChannelAccess::Kind;
  const auto add_item = [&](ChannelId id, ChannelAccess access, auto& message) {
    if (items_.empty()) channels_.schedule_pass();
    items_.push_back({channels_.find_slot(id), link.get_peer(), &link, access, std::move(message)});
    if (items_.size() == max_item_count) handle_messages();
  };
  const Role role = link.get_peer_role();
  if (role == Role::merger) {
    return dispatch_frame<Append, AppendReply>(frame,
                                               [&](auto message) { add_item(message.channel, {}, message); });
  }
  if (role == Role::video_processor || role == Role::audio_processor) {
    return dispatch_frame<WorkResult>(frame, [&](WorkResult result) {
      add_item(result.lease.channel, {.kind = Kind::result, .track = result.lease.track}, result);
    });
  }
  return dispatch_frame<InputUnit>(frame, [&](InputUnit input) {
    add_item(input.stream.channel, {.kind = Kind::unit, .source = input.unit.source}, input);
  });
}

void MessageBatch::handle_messages() {
  if (items_.empty()) return;
  for_each_prefetched(
      items_, HostedChannel::prefetch_depth_count,
      [](const Item& item, size_t depth) {
        if (item.slot != nullptr) item.slot->prefetch(item.access, depth);
      },
      [this](size_t index) {
        Item& item = items_[index];
        if (item.slot != nullptr) channels_.schedule_flush(*item.slot);
        try {
          std::visit([&](auto& message) { handle_message(item, std::move(message)); }, item.message);
        } catch (const ProtocolError& error) {
          // The entries of an Append are decoded only here, outside the frame handler of its link.
          spdlog::warn("dropped a malformed message: peer={:x} error={}", to_integer(item.peer),
                       error.what());
        }
      });
  items_.clear();
}

template <class Message>
void MessageBatch::handle_message(const Item& item, Message message) {
  ChannelLeader* leader = item.slot == nullptr ? nullptr : item.slot->channel.get_leader();
  if constexpr (std::is_same_v<Message, WorkResult>) {
    if (leader != nullptr) return leader->get_leases().handle_message(item.peer, std::move(message));
    ++counters_.fenced_result_count;
  } else if constexpr (std::is_same_v<Message, InputUnit>) {
    if (leader != nullptr) leader->get_input().handle_message(*item.link, std::move(message));
  } else if (item.slot != nullptr) {
    item.slot->channel.handle_replication(item.peer, std::move(message));
  } else if constexpr (std::is_same_v<Message, Append>) {
    peers_.send(item.peer, AppendReply{.channel = message.channel, .round = message.round});
  }
}

}  // namespace tracksplit
