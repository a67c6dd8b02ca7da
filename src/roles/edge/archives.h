#pragma once

#include "protocol/peer/holder_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Where the output of one generation may still be, which a later takeover has announced as lost.
struct Archive {
  ChannelId generation = ChannelId::none;
  ArchiveRange range;
  std::vector<NodeId> holders;

  bool operator==(const Archive&) const = default;
};

/// Returns the archive of `generation`, unless no takeover has lost a unit after `received`.
std::optional<Archive> find_archive(const ChannelEntry& channel, ChannelId generation,
                                    const TrackTimestamps& received);
/// The same, for the first generation after `generation` that has one.
std::optional<Archive> find_later_archive(const ChannelEntry& channel, ChannelId generation,
                                          const TrackTimestamps& received);

}  // namespace tracksplit
