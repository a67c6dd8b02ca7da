#pragma once

#include <map>

#include "adapters/links/link_pool.h"
#include "client/cue_ring.h"
#include "client/unit_ring.h"
#include "protocol/peer/replay_messages.h"
#include "roles/ingest/deferred_payloads.h"

namespace tracksplit {

/// What an ingest knows of the settled input of one session, for a log that loses it in a takeover.
class SessionHistory {
 public:
  /// Adds what the session has been told on earlier connections.
  void apply_request(const PublishRequest& request);
  /// Call it before add_unit for the units that `message` settles.
  void apply_progress(const InputProgress& message);
  void add_unit(StampedUnit stamped, Duration timestamp_offset, Instant now);
  /// Keeps a unit that was in flight when its connection closed. The publisher may get its acknowledgement on
  /// the next connection, without sending it again.
  void add_abandoned_unit(StampedUnit stamped);
  /// The sequences after those units.
  PerSource<uint64_t> get_abandoned_end() const;
  /// A publisher without SettledInput has continued at `unit`, so an unknown leader has settled the earlier
  /// ones.
  void settle_before(const Unit& unit, Duration timestamp_offset);

  /// The publisher has sent a PublishSeal with `term`.
  void record_seal(Term term) { seal_term_ = std::max(seal_term_, term); }
  /// The publisher can confirm a PublishSeal, and may not know of `term` yet.
  bool awaits_seal(Term term) const {
    return can_confirm_seal_ && std::max(seal_term_, offer_.settled.term) < term;
  }

  /// Keeps a confirmed cue. Returns false if it has that cue.
  bool add_cue(const Cue& cue) { return cues_.add_cue(cue, get_last_timestamp()); }
  const CueRing& get_cues() const { return cues_; }

  /// Call it before send_offer, so that a cue precedes its frame in every log.
  void send_cues(Link& link, const StreamKey& stream) const;
  /// Does nothing unless some leader has accepted the session.
  void send_offer(Link& link, const StreamKey& stream, bool has_publisher_ring) const;
  void send_replay(Link& link, const ReplayRequest& request, Instant now);
  DeferredPayloads& get_deferred_payloads() { return deferred_payloads_; }

  bool was_accepted() const { return was_accepted_; }
  bool is_ended() const { return offer_.is_ended; }
  const SettledInput& get_settled() const { return offer_.settled; }
  /// Of the last acknowledged unit, with the session's offset.
  std::optional<SourceTime> get_last_timestamp() const {
    return std::max(offer_.last_timestamps.video, offer_.last_timestamps.audio);
  }
  size_t get_payload_byte_count() const { return ring_.get_payload_byte_count() + abandoned_byte_count_; }

 private:
  void advance_end(const PerSource<uint64_t>& end_sequence);

  ReplayOffer offer_;
  DeferredPayloads deferred_payloads_;
  UnitRing ring_;
  CueRing cues_;
  /// By sequence.
  PerSource<std::map<uint64_t, StampedUnit>> abandoned_units_;
  size_t abandoned_byte_count_ = 0;
  Term seal_term_{};
  bool can_confirm_seal_ = false;
  bool was_accepted_ = false;
};

}  // namespace tracksplit
