#pragma once

#include <span>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

class Directory;

inline constexpr BundleIndex all_bundles = UINT64_MAX;

/// The versions of a channel's output that lead to one log. The first has the channel's id, and each lossy
/// takeover adds one. Viewers know them as incarnations.
class Generations {
 public:
  explicit Generations(ChannelId channel, std::vector<OutputCut> cuts = {})
      : channel_(channel), cuts_(std::move(cuts)) {}

  /// A later generation has a higher id.
  ChannelId get_latest() const { return cuts_.empty() ? channel_ : cuts_.back().generation; }
  const std::vector<OutputCut>& get_cuts() const { return cuts_; }
  bool contains(ChannelId generation) const {
    return generation == channel_ || find_cut(generation) != nullptr;
  }
  /// Returns the cut that has started `generation`, or null.
  const OutputCut* find_cut(ChannelId generation) const;
  /// Returns the end of the bundles that the log shares with `generation`, which is all_bundles for the
  /// latest. For one that it does not contain, the result is that of the last one before.
  BundleIndex get_shared_end(ChannelId generation, size_t output_index) const;
  /// The same, for the output that shares the fewest.
  BundleIndex get_min_shared_end(ChannelId generation) const;
  /// Returns the earliest generation that has the log's bundle `index` in all outputs.
  ChannelId find_origin(BundleIndex index) const;
  /// Returns the first bundle that `generation` does not share with its predecessor in all outputs.
  BundleIndex get_first_bundle(ChannelId generation) const;
  /// No unit of `generation` has a later timestamp. Empty for the latest, or if no bound is known.
  std::optional<SourceTime> find_released_bound(ChannelId generation) const;

 private:
  std::span<const OutputCut> get_cuts_after(ChannelId generation) const;

  ChannelId channel_;
  std::vector<OutputCut> cuts_;
};

/// Returns the channel that has the id or the generation `incarnation`, or null. If it is the latest one
/// called `name`, the search takes constant time.
const ChannelEntry* find_channel_of_incarnation(const Directory& directory, ChannelId incarnation,
                                                const std::string& name = {});

}  // namespace tracksplit
