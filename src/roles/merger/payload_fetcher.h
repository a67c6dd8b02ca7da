#pragma once

#include "adapters/links/link_pool.h"
#include "protocol/peer/replay_messages.h"
#include "roles/merger/input_log.h"

namespace tracksplit {

/// Logs the payloads that a replay has deferred, at a few times real time and after the live units. See
/// PayloadDeferralRecord. The log has its progress, so the next leader continues it.
class PayloadFetcher {
 public:
  explicit PayloadFetcher(const InputLog& log) : log_(log) {}

  /// Any ingest that offers a session may have the payloads.
  void handle_offer(Link& link, const ReplayOffer& offer);
  void handle_reply(PayloadReply reply);
  void close(const Link& link);
  void record_commit(LogIndex commit_index) { commit_index_ = commit_index; }
  /// Sends the next request if it is due, or declares the rest lost.
  void handle_tick();

 private:
  struct Holder {
    Link* link = nullptr;
    uint64_t session_id = 0;
    bool is_asked = false;
  };

  const DeferredFrames& get_frames() const { return log_.state.get_takeovers().deferred_frames; }
  void abandon_payloads();

  const InputLog& log_;
  std::vector<Holder> holders_;
  LogIndex commit_index_{};
  /// The next request waits for the commit of this entry, and for that observed time.
  std::optional<LogIndex> awaited_index_;
  Instant request_time_;
};

}  // namespace tracksplit
