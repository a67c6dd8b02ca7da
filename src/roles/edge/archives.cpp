#include "roles/edge/archives.h"

namespace tracksplit {
namespace {

/// Covers the captions that lag the lost audio. After the replayed units, the log may be one that a cut-off
/// majority has continued with another publisher.
constexpr Duration read_margin = min_replay_duration * 9 / 10;

}  // namespace

// A range can be named max_skew before its start, by a bundle whose audio starts max_skew earlier still.
bool Archive::is_in_live_log(const LostRange& range) const {
  return loss_end && range.source == Source::video && range.first_timestamp >= *loss_end + 2 * max_skew;
}

// The bound is that of the input, so even an edge that has all released bundles is somewhat before it.
std::optional<SourceTime> ArchiveDemand::find_replay_end(ChannelId generation) const {
  const auto cut = std::ranges::find(cuts, generation, &OutputCut::generation);
  if (cut == cuts.end() || !cut->released_bound ||
      std::ranges::any_of(cut->shared_bundle_ends, [](BundleIndex end) { return end != 0; }) ||
      *cut->released_bound - read_margin - output_delay <= std::max(received.frame, received.packet))
    return std::nullopt;
  return *cut->released_bound + 1us;
}

std::optional<Archive> find_archive(const ChannelEntry& channel, ChannelId generation,
                                    const ArchiveDemand& demand) {
  Archive archive{.generation = generation, .loss_end = channel.announced_loss_end};
  for (const GenerationEntry& entry : channel.generations) {
    if (entry.id == generation) archive.range.first_generation_number = get_generation_number(entry.term);
    if (entry.id <= generation) continue;
    for (const NodeId holder : entry.former_holders) {
      if (std::ranges::count(archive.holders, holder) == 0) archive.holders.push_back(holder);
    }
    std::optional<SourceTime> end = demand.find_replay_end(entry.id);
    if (entry.loss_end > std::max(demand.received.frame, demand.received.packet))
      end = std::max(end, std::optional(*entry.loss_end + read_margin));
    if (!end) continue;
    archive.range.end_generation_number = get_generation_number(entry.term);
    archive.range.end_timestamp = *end;
    return archive.holders.empty() ? std::nullopt : std::optional(archive);
  }
  return std::nullopt;
}

std::optional<Archive> find_later_archive(const ChannelEntry& channel, ChannelId generation,
                                          const ArchiveDemand& demand) {
  for (const GenerationEntry& entry : channel.generations) {
    if (entry.id <= generation || !entry.is_established) continue;
    if (auto archive = find_archive(channel, entry.id, demand)) return archive;
  }
  return std::nullopt;
}

}  // namespace tracksplit
