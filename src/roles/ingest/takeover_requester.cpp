#include "roles/ingest/takeover_requester.h"

#include "adapters/directory/holders.h"
#include "protocol/peer/takeover_messages.h"

namespace tracksplit {

bool TakeoverRequester::follow_entry() {
  const ChannelEntry* entry = environment_.directory.find_channel(channel_);
  if (entry == nullptr || entry->get_generation_term() <= generation_term_) return false;
  generation_term_ = entry->get_generation_term();
  generation_time_ = next_request_time_ = environment_.runtime.get_observed_time();
  is_log_behind_ = false;
  return true;
}

const GenerationEntry* TakeoverRequester::find_pending_generation() const {
  const ChannelEntry* entry = environment_.directory.find_channel(channel_);
  return entry != nullptr && is_takeover_pending(*entry) ? &entry->generations.back() : nullptr;
}

Link* TakeoverRequester::find_link(NodeId merger) const {
  const std::vector<Link*> links = environment_.leaders.list_member_links(channel_);
  const auto found = std::ranges::find(links, merger, &Link::get_peer);
  return found == links.end() ? nullptr : *found;
}

bool TakeoverRequester::is_seal_requested() const {
  const GenerationEntry* generation = find_pending_generation();
  return generation != nullptr && generation->term == generation_term_ &&
         generation->ingest == environment_.directory.get_self_id();
}

void TakeoverRequester::confirm_seal(std::optional<SourceTime> released_bound) const {
  if (!is_seal_requested()) return;
  const GenerationEntry* generation = find_pending_generation();
  if (Link* link = find_link(generation->get_recovery_leader()))
    link->send(IngestSealed{channel_, generation->term, released_bound});
}

bool TakeoverRequester::reaches_recovery_leader() const {
  const GenerationEntry* generation = find_pending_generation();
  const Link* link = generation == nullptr ? nullptr : find_link(generation->get_recovery_leader());
  return link != nullptr && link->is_up_both_ways();
}

void TakeoverRequester::report_stall(Duration stall_time, Term highest_term, bool is_publishing) {
  const Timing& timing = environment_.timing;
  const Instant now = environment_.runtime.get_observed_time();
  stall_time = std::min(stall_time, get_generation_age());
  // The coordinator needs the first request early, to probe the mergers before it decides.
  if (now < next_request_time_ || (!is_log_behind_ && stall_time < timing.get_retry_delay())) return;
  next_request_time_ =
      now + std::max(timing.heartbeat_interval, std::min(stall_time / 5, load_report_interval));
  // It decides at the first request whose stall has reached silence_timeout.
  if (stall_time < timing.silence_timeout)
    next_request_time_ = std::min(next_request_time_, now + (timing.silence_timeout - stall_time));
  environment_.directory.request_takeover(
      {.channel = channel_,
       .generation_term = generation_term_,
       .highest_term = std::max(highest_term, generation_term_),
       .stall_time = stall_time,
       .unreachable_mergers = environment_.leaders.describe_outage(channel_, stall_time).unreachable_mergers,
       .is_log_behind = is_log_behind_,
       .is_publishing = is_publishing});
}

}  // namespace tracksplit
