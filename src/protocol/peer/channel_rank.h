#pragma once

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// A channel's position in the order that every node follows under overload. A smaller rank is served first.
struct ChannelRank {
  bool exceeds_reservation = false;
  int32_t negated_priority = 0;
  ChannelId timeline_start = ChannelId::none;

  auto operator<=>(const ChannelRank&) const = default;
};

inline ChannelRank get_channel_rank(const ChannelEntry& channel) {
  return {channel.exceeds_reservation, -channel.priority, channel.timeline_start};
}

/// A cutoff is the first rank that an overloaded node does not serve. This one follows every channel.
inline constexpr ChannelRank no_cutoff{true, INT32_MAX};

/// An ingest proposes the cutoff of a merger, which announces the smallest proposal to all of its ingests.
struct MergerCutoff {
  static constexpr MessageType type = 330;
  ChannelRank cutoff;
};

/// The live channels of an overloaded merger, among which its ingests choose the cutoff. Each of them has
/// only the entries of its own channels.
struct MergerChannels {
  static constexpr MessageType type = 276;
  struct Channel {
    ChannelRank rank;
    std::vector<NodeId> replicas;

    bool operator==(const Channel&) const = default;
  };
  std::vector<Channel> channels;
};

}  // namespace tracksplit
