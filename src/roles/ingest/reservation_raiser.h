#pragma once

#include "base/core/lifetime.h"
#include "roles/ingest/ingest_context.h"
#include "roles/ingest/rate_enforcer.h"

namespace tracksplit {

/// Asks the coordinator for a higher reservation while a publisher exceeds the current one.
class ReservationRaiser {
 public:
  /// `on_refusal` runs if the stream must end, possibly inside raise_if_exceeded.
  ReservationRaiser(IngestContext& context, const RateEnforcer& rates, const PublisherAccess& access,
                    std::function<void(Error cause)> on_refusal)
      : context_(context), rates_(rates), access_(access), on_refusal_(std::move(on_refusal)) {}

  /// Call it periodically. `declared` is the publisher's own request for `channel`.
  void raise_if_exceeded(ChannelId channel, const ChannelRequest& declared);

 private:
  void handle_result(const PerSource<SourceRate>& rates, const Error* refusal);

  IngestContext& context_;
  const RateEnforcer& rates_;
  const PublisherAccess& access_;
  std::function<void(Error cause)> on_refusal_;
  /// In observed time. The maximum while a request is unanswered.
  Instant next_raise_time_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
