#include "roles/merger/lease_driver.h"

#include "base/core/hash.h"

namespace tracksplit {
namespace {

/// The results of a batch of this size take the event loop about half a millisecond.
constexpr size_t max_channels_per_batch = 24;

/// Also dials the holders of the leases in `state`, so that the table can resume them.
LeaseEnvironment prepare_environment(LeaseContext& context, WorkBudget& budget, const MergeState& state) {
  const std::vector<TrackConfig>& tracks = state.get_config().tracks;
  for (size_t index = 0; index < tracks.size(); ++index) {
    const TrackLease& lease = state.get_lease(index);
    ProcessorPool& pool = *context.pools[tracks[index].source];
    if (lease.epoch != Epoch{}) pool.add_inherited_processor(lease.processor);
    pool.add_inherited_processor(lease.inherited_candidate.processor);
  }
  return {.placements = {&context.pools.video->get_placement(), &context.pools.audio->get_placement()},
          .timing = context.timing,
          .counters = context.counters,
          .effects = context.effects,
          .budget = budget};
}

}  // namespace

Instant compute_next_batch_time(ChannelId channel, size_t led_channel_count, Instant now) {
  constexpr Duration interval = LeaseTiming::audio_batch_interval;
  const size_t group_count = led_channel_count / max_channels_per_batch + 1;
  const Duration phase(combine_keys(to_integer(channel), 0) % group_count * interval.count() / group_count);
  return now + interval - (now.time_since_epoch() + phase) % interval;
}

LeaseDriver::LeaseDriver(LeaseContext& context, WorkBudget& budget, ChannelId channel, Term term,
                         const MergeState& state, std::function<void(Record)> append)
    : context_(context),
      append_(std::move(append)),
      channel_(channel),
      tracks_(state.get_config().tracks),
      frames_(state.get_buffers().get_units().video),
      has_lanes_(state.get_config().tracks[video_track].analyser),
      table_(prepare_environment(context, budget, state), channel, term, state, get_time()) {}

LeaseDriver::~LeaseDriver() {
  table_.detach_leases();
  perform_effects();
}

void LeaseDriver::handle_disconnect(NodeId processor) {
  table_.handle_disconnect(processor, get_time());
  perform_effects();
}

bool LeaseDriver::scatter_units() {
  if (is_throttled_) {
    for (const Source source : all_sources) context_.pools[source]->refresh_links();
  }
  const Instant now = get_time();
  is_throttled_ =
      !table_.scatter_units(now, compute_next_batch_time(channel_, context_.led_channel_count, now));
  perform_effects();
  return !is_throttled_;
}

void LeaseDriver::skip_obsolete_units(std::optional<SourceTime> released_time, SourceTime last_timestamp) {
  skip_units_before(table_.find_obsolete_end(released_time, last_timestamp));
}

void LeaseDriver::skip_units_before(const PerSource<std::optional<SourceTime>>& ends) {
  // The video track comes first, but reads the analysers.
  for (size_t count = 1; count <= tracks_.size(); ++count) {
    const auto index = static_cast<TrackIndex>(count % tracks_.size());
    if (const auto end = ends[tracks_[index].source]) table_.skip_units_before(index, *end, get_time());
    perform_effects();
  }
}

void LeaseDriver::handle_tick(LogIndex commit_index) {
  table_.handle_tick(commit_index, get_time());
  perform_effects();
}

void LeaseDriver::send_shared_work(const ProcessorView& processor, const Work& work) {
  SentFrames& sent = sent_frames_[processor.entry.id];
  // The link may have a new connection.
  if (std::exchange(sent.last_send_time, get_time()) <= processor.up_time) sent.payloads = {};
  processor.link->send(sent.payloads.omit_repeated(work, frames_.get_first()));
}

void LeaseDriver::perform_effects() {
  LeaseEffects& effects = context_.effects;
  for (Record& record : effects.records) append_(std::move(record));
  effects.records.clear();
  // A processor forgets the frames of a channel long after its last lease.
  std::erase_if(sent_frames_, [this](const auto& item) {
    return get_time() - item.second.last_send_time > lease_resume_timeout;
  });
  for (const LeaseEffects::Message& message : effects.messages) {
    Link& link = *message.processor->link;
    const Work* work = has_lanes_ ? std::get_if<Work>(&message.body) : nullptr;
    if (work != nullptr && work->unit.source == Source::video && message.processor->is_up()) {
      send_shared_work(*message.processor, *work);
    } else {
      std::visit([&](const auto& body) { link.send(body); }, message.body);
    }
    message.processor->queued_size = link.get_queued_size();
  }
  effects.messages.clear();
}

}  // namespace tracksplit
