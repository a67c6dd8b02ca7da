#include "roles/edge/generations.h"

#include <algorithm>

#include "adapters/directory/directory.h"

namespace tracksplit {
namespace {

BundleIndex find_min_shared_end(const OutputCut& cut) {
  return cut.shared_bundle_ends.empty() ? 0 : std::ranges::min(cut.shared_bundle_ends);
}

}  // namespace

const OutputCut* Generations::find_cut(ChannelId generation) const {
  const auto cut = std::ranges::find(cuts_, generation, &OutputCut::generation);
  return cut == cuts_.end() ? nullptr : &*cut;
}

std::span<const OutputCut> Generations::get_cuts_after(ChannelId generation) const {
  return {std::ranges::upper_bound(cuts_, generation, {}, &OutputCut::generation), cuts_.end()};
}

BundleIndex Generations::get_shared_end(ChannelId generation, size_t output_index) const {
  BundleIndex end = all_bundles;
  for (const OutputCut& cut : get_cuts_after(generation))
    end = std::min(end,
                   output_index < cut.shared_bundle_ends.size() ? cut.shared_bundle_ends[output_index] : 0);
  return end;
}

BundleIndex Generations::get_min_shared_end(ChannelId generation) const {
  BundleIndex end = all_bundles;
  for (const OutputCut& cut : get_cuts_after(generation)) end = std::min(end, find_min_shared_end(cut));
  return end;
}

ChannelId Generations::find_origin(BundleIndex index) const {
  const auto cut = std::find_if(cuts_.rbegin(), cuts_.rend(),
                                [&](const OutputCut& item) { return find_min_shared_end(item) <= index; });
  return cut == cuts_.rend() ? channel_ : cut->generation;
}

BundleIndex Generations::get_first_bundle(ChannelId generation) const {
  const OutputCut* cut = find_cut(generation);
  return cut == nullptr ? 0 : find_min_shared_end(*cut);
}

std::optional<SourceTime> Generations::find_released_bound(ChannelId generation) const {
  for (const OutputCut& cut : get_cuts_after(generation)) {
    if (cut.released_bound) return cut.released_bound;
  }
  return std::nullopt;
}

const ChannelEntry* find_channel_of_incarnation(const Directory& directory, ChannelId incarnation,
                                                const std::string& name) {
  if (const ChannelEntry* channel = directory.find_channel(incarnation)) return channel;
  const auto has_generation = [&](const ChannelEntry& channel) {
    return std::ranges::count(channel.generations, incarnation, &GenerationEntry::id) != 0;
  };
  if (const ChannelEntry* latest = directory.find_channel_by_name(name);
      latest != nullptr && has_generation(*latest))
    return latest;
  for (const auto& [id, channel] : directory.get_channels()) {
    if (has_generation(channel)) return &channel;
  }
  return nullptr;
}

}  // namespace tracksplit
