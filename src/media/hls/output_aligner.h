#pragma once

#include <algorithm>
#include <deque>

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Holds the frames of each output until one of the most delayed outputs has reached them. An HLS player has
/// one position in all renditions, so their playlists must end at the same time.
class OutputAligner {
 public:
  OutputAligner() = default;
  /// `delays` has one entry per output.
  explicit OutputAligner(const std::vector<Duration>& delays) : outputs_(delays.size()) {
    for (size_t index = 0; index < delays.size(); ++index)
      outputs_[index].is_early = delays[index] < std::ranges::max(delays);
  }

  /// No frame of the output follows one with `is_last`.
  void add_frame(size_t output_index, const Frame& frame, bool is_last) {
    Output& output = outputs_[output_index];
    const BundleIndex end =
        frame.type == Bundle::type ? decode<BundleIndex>(frame.body.slice(0, sizeof(BundleIndex))) + 1 : 0;
    output.frames.emplace_back(end, frame);
    if (output.is_early) return;
    released_end_ = is_last ? std::numeric_limits<BundleIndex>::max() : std::max(released_end_, end);
  }

  /// Returns the next frame that is due, with its output's index.
  std::optional<std::pair<size_t, Frame>> take_frame() {
    for (size_t index = 0; index < outputs_.size(); ++index) {
      auto& frames = outputs_[index].frames;
      if (frames.empty() || (frames.front().first > released_end_ && frames.size() <= max_frame_count))
        continue;
      Frame frame = std::move(frames.front().second);
      frames.pop_front();
      return std::pair(index, std::move(frame));
    }
    return std::nullopt;
  }

 private:
  /// Of one output, as in the edge's cache.
  static constexpr size_t max_frame_count = 8192;

  struct Output {
    bool is_early = false;
    /// Each with the index after its bundle, or zero for another message.
    std::deque<std::pair<BundleIndex, Frame>> frames;
  };

  std::vector<Output> outputs_;
  BundleIndex released_end_ = 0;
};

}  // namespace tracksplit
