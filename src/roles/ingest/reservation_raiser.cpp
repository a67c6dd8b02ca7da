#include "roles/ingest/reservation_raiser.h"

namespace tracksplit {

void ReservationRaiser::raise_if_exceeded(ChannelId channel, const ChannelRequest& declared) {
  const ChannelEntry* entry = context_.directory.find_channel(channel);
  auto needed = rates_.find_needed_rates(access_.get_max_kbps());
  const bool is_measured = needed.has_value();
  // A request for the reserved rates restores the channel's rank.
  if (!needed && entry != nullptr && entry->config && entry->exceeds_reservation)
    needed = entry->config->request.rates;
  if (!needed || context_.runtime.get_observed_time() < next_raise_time_) return;
  if (auto error = access_.check_rates(*needed); error && is_measured) return on_refusal_(std::move(*error));
  next_raise_time_ = Instant::max();
  ChannelRequest request = declared;
  request.rates = *needed;
  context_.directory.raise_reservation(
      channel, request,
      lifetime_.guard_callback([this, rates = *needed](const std::variant<ChannelId, Error>& result) {
        handle_result(rates, std::get_if<Error>(&result));
      }));
}

void ReservationRaiser::handle_result(const PerSource<SourceRate>& rates, const Error* refusal) {
  next_raise_time_ = context_.runtime.get_observed_time() + (refusal == nullptr ? 0us : refusal->retry_after);
  if (refusal == nullptr || refusal->code == ErrorCode::unavailable) return;
  // The channel is now last in the order, so it uses only capacity that no other needs.
  if (refusal->code == ErrorCode::capacity_exhausted && rates_.is_unthrottled(rates)) return;
  on_refusal_(make_excess_rate_error(rates, refusal->message));
}

}  // namespace tracksplit
