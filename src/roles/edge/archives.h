#pragma once

#include <span>

#include "protocol/peer/holder_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Where the output of one generation may still be, which a later takeover has announced as lost.
struct Archive {
  ChannelId generation = ChannelId::none;
  ArchiveRange range;
  std::vector<NodeId> holders;
  /// The live log has lost no unit from here on.
  std::optional<SourceTime> loss_end;

  /// True if `range`, which a bundle of the archive names, consists of frames that the live log has.
  bool is_in_live_log(const LostRange& range) const;

  bool operator==(const Archive&) const = default;
};

/// The output that one viewer would read from an archive.
struct ArchiveDemand {
  TrackTimestamps received;
  /// Only for an export, which also needs the output that an empty log has replayed as fallback: the cuts of
  /// the live log, and its longest output delay.
  std::span<const OutputCut> cuts;
  Duration output_delay{};

  /// Returns the end of the replay that has started `generation`, if the viewer is not close to it.
  std::optional<SourceTime> find_replay_end(ChannelId generation) const;
};

/// Returns the archive of `generation`, unless no takeover has lost a unit of `demand`.
std::optional<Archive> find_archive(const ChannelEntry& channel, ChannelId generation,
                                    const ArchiveDemand& demand);
/// The same, for the first generation after `generation` that has one.
std::optional<Archive> find_later_archive(const ChannelEntry& channel, ChannelId generation,
                                          const ArchiveDemand& demand);

}  // namespace tracksplit
