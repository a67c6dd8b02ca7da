#include "roles/ingest/input_pacer.h"

namespace tracksplit {

void InputPacer::handle_lag(const Link& link, const MergerLag& message, size_t stream_count, Instant now) {
  if (!message.is_lagging) return remove_link(link);
  const auto [budget, is_new] =
      budgets_.try_emplace(link.get_id(), stream_count, link.get_round_trip_time(), now);
  if (!is_new && message.is_reply) budget->second.start_round(now);
}

bool InputPacer::can_send(const Link& link) const {
  const auto budget = budgets_.find(link.get_id());
  return budget == budgets_.end() || !budget->second.is_exhausted();
}

void InputPacer::send_unit(Link& link, const InputUnit& message) {
  link.send(message);
  const auto budget = budgets_.find(link.get_id());
  if (budget != budgets_.end() && budget->second.count_unit()) link.send(LagProbe{});
}

}  // namespace tracksplit
