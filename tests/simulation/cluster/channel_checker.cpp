#include "simulation/cluster/channel_checker.h"

#include "adapters/stage/synthetic_payload.h"
#include "adapters/stage/synthetic_work.h"
#include "base/core/checksum.h"
#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {

ChannelConfig predict_channel_config(const ChannelRequest& request,
                                     const std::vector<PipelineConfig>& pipelines, Duration retention) {
  const ChannelConfig config = expand_request(request, pipelines, retention);
  return split_into_lanes(config, list_lane_counts(config).front());
}

std::vector<TrackIndex> list_output_tracks(const OutputConfig& output) {
  std::vector<TrackIndex> tracks{video_track, output.audio_track};
  if (output.caption_track) tracks.push_back(*output.caption_track);
  return tracks;
}

std::vector<TrackIndex> list_track_chain(const ChannelConfig& config, TrackIndex track) {
  std::vector<TrackIndex> chain{track};
  while (const auto input = config.tracks[chain.front()].input) chain.insert(chain.begin(), *input);
  return chain;
}

void ViewerHistory::enter_incarnation(ChannelId new_incarnation) {
  if (std::exchange(incarnation, new_incarnation) == new_incarnation) return;
  highest_epochs.clear();
  decoder_epoch.reset();
}

ChannelChecker::ChannelChecker(ChannelConfig config, const LogChecker& log, Violations& violations)
    : config_(std::move(config)), log_(log), violations_(violations) {
  for (const TrackConfig& track : config_.tracks) {
    chains_.push_back(list_track_chain(config_, chains_.size()));
    track_keys_.push_back(derive_track_key(parse_synthetic_work(track.stage.parameters).seed,
                                           config_.request.name, track.name));
  }
}

void ChannelChecker::record_published_unit(const Unit& unit) {
  uint64_t digest = compute_checksum(unit.payload);
  if (unit.source == Source::video) {
    digest = decoder_state_ =
        advance_decoder_state(decoder_state_, unit.has_flag(unit_flags::keyframe), digest);
  }
  source_units_.emplace(UnitKey(unit), SourceUnit{unit, digest});
}

void ChannelChecker::record_outcome(ChannelId incarnation, const Unit& unit, UnitOutcome outcome) {
  SourceUnit& source = source_units_.at(UnitKey(unit));
  source.outcome = outcome;
  source.incarnation = incarnation;
  if (outcome == UnitOutcome::acknowledged && !log_.is_unit_replicated(incarnation, unit)) {
    violations_.add("under_replicated_ack", "channel={} source={} sequence={} is not synced on two disks",
                    to_integer(incarnation), to_integer(unit.source), unit.sequence);
  }
}

void ChannelChecker::record_bundle(ViewerHistory& viewer, const Bundle& bundle) {
  const bool is_salvage = bundle.index >= first_salvage_bundle;
  if (is_salvage) record_salvage(viewer.output_index, bundle);
  if (is_salvage && bundle.index < first_live_salvage_bundle) return;
  const auto [known, is_new] =
      bundles_.try_emplace({viewer.incarnation, viewer.output_index, bundle.index}, bundle);
  // A live salvage has no decisions, and repeats units that the output may still get.
  const bool is_first_delivery = is_new && !is_salvage;
  const auto known_video = videos_.try_emplace({viewer.incarnation, bundle.index}, bundle.video).first;
  if ((known->second != bundle || known_video->second != bundle.video) &&
      !log_.may_diverge(viewer.incarnation)) {
    violations_.add("divergent_history", "channel={} output={} bundle={} differs between viewers",
                    to_integer(viewer.incarnation), viewer.output_index, bundle.index);
  }
  const OutputConfig& output = config_.outputs[viewer.output_index];
  if (!bundle.video.frames.empty()) check_video(viewer, bundle, is_first_delivery);
  for (const OutputUnit& packet : bundle.audio.packets)
    check_unit(viewer, output.audio_track, packet, is_first_delivery);
  for (const OutputUnit& caption : bundle.audio.captions)
    check_unit(viewer, output.caption_track.value(), caption, is_first_delivery);
}

void ChannelChecker::record_salvage(size_t output_index, const Bundle& bundle) {
  const OutputConfig& config = config_.outputs[output_index];
  const auto record_units = [&](TrackIndex track, const std::vector<OutputUnit>& units) {
    for (const OutputUnit& output : units) {
      const auto source = source_units_.find(UnitKey(output.unit));
      if (source == source_units_.end() || output.fallback_reason != FallbackReason::salvage ||
          std::ranges::count(output.epochs, Epoch{}) != std::ssize(chains_[track])) {
        return violations_.add("wrong_content", "{} is in the salvage, but is no marked source unit",
                               describe_unit(track, output.unit.sequence));
      }
      check_content(track, output, source->second);
      if (bundle.index < first_live_salvage_bundle) {
        salvaged_units_.emplace(output_index, track, source->first);
      } else if (!output.unit.has_flag(unit_flags::decode_only)) {
        live_salvage_units_.insert(source->first);
      }
    }
  };
  record_units(video_track, bundle.video.frames);
  record_units(config.audio_track, bundle.audio.packets);
  if (config.caption_track) record_units(*config.caption_track, bundle.audio.captions);
}

void ChannelChecker::check_video(ViewerHistory& viewer, const Bundle& bundle, bool is_first_delivery) {
  const OutputUnit& frame = bundle.video.frames.back();
  check_unit(viewer, video_track, frame, is_first_delivery);
  for (const OutputUnit& packet : bundle.audio.packets) {
    const Duration skew = std::chrono::abs(packet.unit.timestamp - frame.unit.timestamp);
    if (skew > max_skew) {
      violations_.add("skew", "{} is paired with audio {} us away",
                      describe_unit(video_track, frame.unit.sequence), skew.count());
    }
  }

  const Epoch epoch = frame.epochs.empty() ? Epoch{} : frame.epochs.back();
  const bool starts_with_keyframe = bundle.video.frames.front().unit.has_flag(unit_flags::keyframe);
  bool is_decodable = std::exchange(viewer.decoder_epoch, epoch) == epoch || starts_with_keyframe;
  uint64_t sequence = frame.unit.sequence + 1 - bundle.video.frames.size();
  for (const OutputUnit& reference : std::span(bundle.video.frames).first(bundle.video.frames.size() - 1)) {
    const auto source = source_units_.find(UnitKey(reference.unit));
    is_decodable = is_decodable && reference.epochs == frame.epochs &&
                   reference.unit.has_flag(unit_flags::decode_only) &&
                   reference.unit.sequence == sequence++ && source != source_units_.end();
    if (is_decodable) check_content(video_track, reference, source->second);
  }
  if (!is_decodable && !log_.may_diverge(viewer.incarnation)) {
    violations_.add("undecodable_frame", "{} in bundle={} lacks its references",
                    describe_unit(video_track, frame.unit.sequence), bundle.index);
  }
}

void ChannelChecker::check_unit(ViewerHistory& viewer, TrackIndex track, const OutputUnit& output,
                                bool is_first_delivery) {
  const Unit& unit = output.unit;
  const auto source = source_units_.find(UnitKey(unit));
  const std::vector<TrackIndex>& chain = chains_[track];
  if (source == source_units_.end() || output.epochs.size() != chain.size()) {
    return violations_.add("wrong_content", "{} was never published or has epoch_count={}",
                           describe_unit(track, unit.sequence), output.epochs.size());
  }

  check_timestamp(viewer, track, unit, source->second.unit);
  for (size_t depth = 0; depth < chain.size(); ++depth) {
    const Epoch epoch = output.epochs[depth];
    // Captions may lag, so they are not compared with the audio of the same upstream track.
    const bool is_comparable =
        epoch != Epoch{} &&
        (track != config_.outputs[viewer.output_index].caption_track || chain[depth] == track);
    if (is_comparable && std::exchange(viewer.highest_epochs[chain[depth]], epoch) > epoch &&
        !log_.may_diverge(viewer.incarnation)) {
      violations_.add("epoch_regression", "{} goes back to epoch {}.{}",
                      describe_unit(chain[depth], unit.sequence), epoch.term, epoch.counter);
    }
    if (is_first_delivery && !log_.is_decision_durable(viewer.incarnation, chain[depth], unit, epoch)) {
      violations_.add("uncommitted_output", "{} was released before its decision reached two disks",
                      describe_unit(chain[depth], unit.sequence));
    }
  }
  if (!is_first_delivery) return;
  check_content(track, output, source->second);
  if (!deliveries_.emplace(viewer.output_index, track, UnitKey(unit)).second &&
      !log_.may_diverge(viewer.incarnation)) {
    violations_.add("duplicate_unit", "{} is in two bundles of output={}",
                    describe_unit(track, unit.sequence), viewer.output_index);
  }
}

void ChannelChecker::check_timestamp(ViewerHistory& viewer, TrackIndex track, const Unit& unit,
                                     const Unit& source) {
  const Duration session = unit.get_duration() - config_.request.rates[unit.source].unit_interval;
  const Duration offset = unit.timestamp - source.timestamp;
  if (timestamp_offsets_.try_emplace({viewer.incarnation, session.count()}, offset).first->second != offset) {
    violations_.add("inconsistent_offset", "{} is shifted against the other units of its session",
                    describe_unit(track, unit.sequence));
  }
  const ViewerHistory::LastUnit current{unit.timestamp, viewer.incarnation, UnitKey(unit)};
  const auto [entry, is_first_unit] = viewer.last_units.try_emplace(track, current);
  const ViewerHistory::LastUnit last = std::exchange(entry->second, current);
  if (!is_first_unit && last.timestamp >= current.timestamp && !log_.may_diverge(last.incarnation)) {
    violations_.add("timestamp_regression", "{} is not later than the unit before it",
                    describe_unit(track, unit.sequence));
  }
  if (last.incarnation != current.incarnation || track == config_.outputs[viewer.output_index].caption_track)
    return;
  for (auto item = source_units_.upper_bound(last.key);
       item != source_units_.end() && item->first < current.key; ++item)
    skipped_units_.insert(item->first);
}

void ChannelChecker::record_departure(const ViewerHistory& viewer, const SimulatedDisk::Replica& replica) {
  for (const LogEntry& entry : replica.entries) {
    const auto* record = std::get_if<UnitRecord>(&entry.record);
    if (record == nullptr || record->unit.has_flag(unit_flags::decode_only)) continue;
    const auto last = viewer.last_units.find(record->unit.source == Source::video
                                                 ? video_track
                                                 : config_.outputs[viewer.output_index].audio_track);
    if (last != viewer.last_units.end() && record->unit.timestamp > last->second.timestamp)
      skipped_units_.emplace(record->unit);
  }
}

bool ChannelChecker::has_lost_unit(ChannelId incarnation) const {
  return std::ranges::any_of(source_units_, [&](const auto& item) {
    return item.second.outcome == UnitOutcome::acknowledged && log_.is_unit_lost(incarnation, item.first);
  });
}

void ChannelChecker::check_skipped_units() const {
  for (const auto& [key, source] : source_units_) {
    const auto describe = [&, &key = key, &source = source] {
      return fmt::format("name={} channel={} source={} sequence={}", config_.request.name,
                         to_integer(source.incarnation), to_integer(key.source), key.sequence);
    };
    if (log_.may_diverge(source.incarnation)) continue;
    if (source.outcome == UnitOutcome::acknowledged && skipped_units_.contains(key))
      violations_.add("skipped_unit", "{} is acknowledged, but a viewer has passed it", describe());
    if (source.outcome == UnitOutcome::rejected && live_salvage_units_.contains(key))
      violations_.add("rejected_unit_delivered", "{} is rejected but in a live salvage", describe());
  }
}

void ChannelChecker::check_content(TrackIndex track, const OutputUnit& output, const SourceUnit& source) {
  Bytes expected_payload = source.unit.payload;
  bool has_fallback = track == video_track && output.fallback_reason != FallbackReason::none;
  uint64_t digest = has_fallback ? missing_analysis_digest : source.digest;
  for (size_t depth = 0; depth < output.epochs.size(); ++depth) {
    const Epoch epoch = output.epochs[depth];
    has_fallback |= epoch == Epoch{};
    if (epoch == Epoch{}) continue;
    expected_payload = generate_payload(derive_result_key(track_keys_[chains_[track][depth]], epoch, digest),
                                        expected_payload.size());
    digest = compute_checksum(expected_payload);
  }
  if (track == config_.outputs[0].caption_track && output.epochs.back() == Epoch{}) expected_payload = {};

  const Unit& unit = output.unit;
  if (unit.payload != expected_payload || unit.checksum != compute_checksum(expected_payload)) {
    violations_.add("wrong_content", "{} is not what its source and epochs produce",
                    describe_unit(track, unit.sequence));
  }
  if (unit.has_flag(unit_flags::fallback) != has_fallback ||
      (output.fallback_reason != FallbackReason::none) != has_fallback) {
    violations_.add("unmarked_fallback", "{} has a fallback mark that contradicts its epochs",
                    describe_unit(track, unit.sequence));
  }
}

void ChannelChecker::check_output_completeness(size_t output_index) const {
  for (const TrackIndex track : list_output_tracks(config_.outputs[output_index])) {
    for (const auto& [key, source] : source_units_) {
      if (key.source != config_.tracks[track].source) continue;
      const bool is_delivered = deliveries_.contains({output_index, track, key});
      // A diverged log may put a packet or caption into a bundle that a viewer has already passed.
      const bool may_be_missing = log_.is_unit_lost(source.incarnation, key) ||
                                  (track != video_track && log_.may_diverge(source.incarnation));
      if (source.outcome == UnitOutcome::acknowledged && !is_delivered && !may_be_missing &&
          !salvaged_units_.contains({output_index, track, key})) {
        violations_.add("missing_unit", "{} is acknowledged but not in output={}",
                        describe_unit(track, key.sequence), output_index);
      } else if (source.outcome == UnitOutcome::rejected && is_delivered) {
        violations_.add("rejected_unit_delivered", "{} is rejected but in output={}",
                        describe_unit(track, key.sequence), output_index);
      }
    }
  }
}

std::string ChannelChecker::describe_unit(TrackIndex track, uint64_t sequence) const {
  return fmt::format("name={} track={} sequence={}", config_.request.name, config_.tracks[track].name,
                     sequence);
}

}  // namespace tracksplit
