#include "roles/edge/archives.h"

namespace tracksplit {
namespace {

/// Covers the captions that lag the lost audio. After the replayed units, the log may be one that a cut-off
/// majority has continued with another publisher.
constexpr Duration read_margin = min_replay_duration * 9 / 10;

}  // namespace

std::optional<Archive> find_archive(const ChannelEntry& channel, ChannelId generation,
                                    const TrackTimestamps& received) {
  Archive archive{generation};
  for (const GenerationEntry& entry : channel.generations) {
    if (entry.id == generation) archive.range.first_generation_number = get_generation_number(entry.term);
    if (entry.id <= generation) continue;
    for (const NodeId holder : entry.former_holders) {
      if (std::ranges::count(archive.holders, holder) == 0) archive.holders.push_back(holder);
    }
    if (entry.loss_end <= std::max(received.frame, received.packet)) continue;
    archive.range.end_generation_number = get_generation_number(entry.term);
    archive.range.end_timestamp = *entry.loss_end + read_margin;
    return archive.holders.empty() ? std::nullopt : std::optional(archive);
  }
  return std::nullopt;
}

std::optional<Archive> find_later_archive(const ChannelEntry& channel, ChannelId generation,
                                          const TrackTimestamps& received) {
  for (const GenerationEntry& entry : channel.generations) {
    if (entry.id <= generation || !entry.is_established) continue;
    if (auto archive = find_archive(channel, entry.id, received)) return archive;
  }
  return std::nullopt;
}

}  // namespace tracksplit
