#pragma once

#include "roles/edge/successor_follower.h"

namespace tracksplit {

/// Moves one viewer from the last bundle that an incarnation without a quorum can output to the salvage of
/// the units after it.
class SalvageFollower {
 public:
  SalvageFollower(ViewerPosition& position, SuccessorFollower& successors)
      : position_(position), successors_(successors) {}

  /// While a salvage is requested: skips to it once its first bundle has arrived, or returns to the output.
  std::optional<ReadResult> await_salvage();
  /// The viewer has all bundles of its feed.
  std::optional<ReadResult> move_to_salvage();

 private:
  /// The viewer's position when it requested a live salvage.
  struct Request {
    ChannelId channel = ChannelId::none;
    /// Under which the viewer gets the salvage. Without WatchRequest::accepts_salvage, only a change of the
    /// incarnation may interrupt its indexes.
    ChannelId incarnation = ChannelId::none;
    BundleIndex origin = 0;
    /// Of the bundle before `origin`, if that was cached.
    std::optional<SourceTime> previous_timestamp;
    /// Zero until the merger has named it.
    BundleIndex start = 0;
    /// Empty while the request is pending.
    std::optional<Instant> answer_time;
  };

  /// At the end of its feed: the output, or a live salvage of a log that has become shorter or longer,
  /// continues in one.
  bool has_further_salvage() const;
  /// The last request was for the same bundle, and its answer is probably still current.
  bool is_answer_current() const;
  /// Returns none if the viewer needs a further reserved id, and none is left.
  ChannelId choose_incarnation(const ChannelEntry& channel) const;
  std::optional<ReadResult> request_salvage();
  /// Without a free feed, the viewer resumes instead of missing the salvage.
  ReadResult attach_to_salvage(const ChannelEntry& channel, BundleIndex index);
  std::optional<SourceTime> find_timestamp(BundleIndex index) const;

  ViewerPosition& position_;
  SuccessorFollower& successors_;
  std::unique_ptr<Request> request_;
};

}  // namespace tracksplit
