#pragma once

#include <map>

#include "protocol/peer/replay_messages.h"

namespace tracksplit {

/// What the ingests and the publisher have returned of one session's settled input.
class SessionReplay {
 public:
  explicit SessionReplay(ReplayOffer offer) : offer_(std::move(offer)) {}

  void merge_offer(const ReplayOffer& other);
  /// Keeps the first copy of a unit, which has the original stamp if an ingest holds one.
  /// See ReplayUnit::deferral_end.
  void add_unit(StampedUnit stamped, std::optional<SourceTime> deferral_end = {});
  /// Their ingest has failed, so the publisher must supply them.
  void drop_deferred_frames();
  void add_summary(const PublishReplayEnd& summary);

  /// The union of all offers.
  const ReplayOffer& get_offer() const { return offer_; }
  const std::map<uint64_t, StampedUnit>& get_units(Source source) const { return units_[source]; }
  /// Set if some frames lack their payloads.
  std::optional<SourceTime> get_deferral_end() const { return deferral_end_; }
  /// Returns the first rejected range of `source` that ends after `sequence`, or null.
  const RejectedRange* find_rejected_range(Source source, uint64_t sequence) const;
  /// Some ring has dropped units of the session, so no ring has those of an earlier one.
  bool has_expired_units() const { return expired_end_ != PerSource<uint64_t>{}; }
  /// Returns the range from the first to the last missing unit from `next_sequence` on, unless it has
  /// expired.
  std::optional<PublishReplayRequest> find_missing_range(const PerSource<uint64_t>& next_sequence) const;

 private:
  ReplayOffer offer_;
  PerSource<std::map<uint64_t, StampedUnit>> units_;
  std::vector<RejectedRange> rejected_;
  PerSource<uint64_t> expired_end_;
  std::optional<SourceTime> deferral_end_;
  size_t payload_byte_count_ = 0;
};

}  // namespace tracksplit
