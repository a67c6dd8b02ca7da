#pragma once

#include <set>

#include "adapters/directory/leader_tracker.h"
#include "base/core/reference_frames.h"

namespace tracksplit {

/// Keeps the last group of pictures of each publisher session for a few seconds beyond its connection. If its
/// incarnation is replaced meanwhile, the frames go to the successor's leader, so that video continues
/// without a keyframe whichever ingest the publisher reconnects to.
class ReferenceForwarder {
 public:
  ReferenceForwarder(Runtime& runtime, const Directory& directory, LeaderTracker& leaders,
                     const Timing& timing)
      : runtime_(runtime), directory_(directory), leaders_(leaders), retention_(2 * timing.close_timeout) {}

  /// The connection adds its frames to the result, and holds it while it is open.
  std::shared_ptr<ReferenceFrames> get_references(const std::string& name, ChannelId channel,
                                                  uint64_t session_id);
  /// See InterruptedSession. An empty `last_timestamp` withdraws it.
  void set_interruption(ChannelId channel, uint64_t session_id, std::optional<SourceTime> last_timestamp);
  /// The connection has reported `incarnation_lost`, so its frames are forwarded although it is still open.
  void mark_incarnation_lost(ChannelId channel, uint64_t session_id);
  void handle_tick();

 private:
  struct Session {
    std::string channel_name;
    uint64_t id = 0;
    std::shared_ptr<ReferenceFrames> references;
    Instant last_use_time;
    /// Tracked while it is set.
    ChannelId successor = ChannelId::none;
    /// The frames were sent on it. A leader keeps them only in memory, so the next one needs them again.
    LinkId leader_link = LinkId::none;
    std::optional<SourceTime> interruption_timestamp;
    bool is_incarnation_lost = false;
    /// The frames that were sent on `leader_link`.
    std::set<uint64_t> forwarded_sequences;
  };

  void forward_frames(ChannelId channel, Session& session);
  void set_successor(Session& session, ChannelId successor);

  Runtime& runtime_;
  const Directory& directory_;
  LeaderTracker& leaders_;
  Duration retention_;
  /// The latest session of each incarnation.
  std::map<ChannelId, Session> sessions_;
};

}  // namespace tracksplit
