#include "simulation/cluster/channel_checker.h"

#include "adapters/stage/synthetic_payload.h"
#include "adapters/stage/synthetic_work.h"
#include "base/core/checksum.h"
#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

bool contains_unit(const LostRange& range, Source source, SourceTime timestamp) {
  return range.source == source && range.first_timestamp <= timestamp && timestamp < range.end_timestamp;
}

}  // namespace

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

void ChannelChecker::record_loss(ChannelId channel, const LostRange& range, const HolderLookup& find_holder) {
  bool lacks_reference = false;
  for (auto& [key, source] : source_units_) {
    if (key.source != range.source) continue;
    lacks_reference =
        lacks_reference && key.source == Source::video && !source.unit.has_flag(unit_flags::keyframe);
    const auto timestamp = log_.find_timestamp(channel, key);
    if (!timestamp || !contains_unit(range, key.source, *timestamp)) continue;
    if (!std::exchange(source.is_in_loss_record, true) && !lacks_reference) source.holder = find_holder(key);
    lacks_reference = lacks_reference || !source.holder;
  }
}

void ChannelChecker::record_acceptance(ViewerHistory& viewer, ChannelId incarnation) const {
  const ChannelId previous = std::exchange(viewer.incarnation, incarnation);
  if (incarnation < previous) {
    violations_.add("epoch_regression", "name={} {} comes from the later incarnation={}",
                    config_.request.name, describe_viewer(viewer), to_integer(previous));
  }
  if (previous != incarnation) {
    // Players reset their decoder, and only the pair of generation and epoch is ordered.
    viewer.decoder_epoch.reset();
    viewer.highest_epochs.clear();
  }
  if (previous == ChannelId::none || log_.count_lossy_takeovers(log_.find_channel(incarnation)) == 0) return;
  // The edge also trims the tracks of which the viewer has no unit yet.
  for (const TrackIndex track : list_output_tracks(config_.outputs[viewer.output_index]))
    viewer.spliced_tracks.insert(track);
}

void ChannelChecker::record_bundle(ViewerHistory& viewer, const Bundle& bundle) {
  const bool is_first_delivery = !viewer.spliced_tracks.empty() || check_bundle_version(viewer, bundle);
  const OutputConfig& output = config_.outputs[viewer.output_index];
  if (!bundle.video.frames.empty()) check_video(viewer, bundle, is_first_delivery);
  for (const OutputUnit& packet : bundle.audio.packets)
    check_unit(viewer, bundle.index, output.audio_track, packet, is_first_delivery);
  for (const OutputUnit& caption : bundle.audio.captions)
    check_unit(viewer, bundle.index, output.caption_track.value(), caption, is_first_delivery);
}

bool ChannelChecker::check_bundle_version(const ViewerHistory& viewer, const Bundle& bundle) {
  const ChannelId origin = log_.find_bundle_origin(viewer.incarnation, viewer.output_index, bundle.index);
  const auto [known, is_new] = bundles_.try_emplace({origin, viewer.output_index, bundle.index}, bundle);
  const auto known_video = videos_.try_emplace({origin, bundle.index}, bundle.video).first;
  if ((known->second != bundle || known_video->second != bundle.video) &&
      !log_.may_diverge(log_.find_channel(origin))) {
    violations_.add("divergent_history",
                    "name={} {} has bundle={} of generation_id={} with other {} than another viewer",
                    config_.request.name, describe_viewer(viewer), bundle.index, to_integer(origin),
                    known_video->second != bundle.video ? "frames" : "audio");
  }
  return is_new;
}

void ChannelChecker::check_video(ViewerHistory& viewer, const Bundle& bundle, bool is_first_delivery) {
  const OutputUnit& frame = bundle.video.frames.back();
  const std::set<UnitKey>& shown_frames = viewer.tracks[video_track].units;
  const bool follows_last_frame = !shown_frames.empty() && shown_frames.rbegin()->sequence + 1 ==
                                                               bundle.video.frames.front().unit.sequence;
  check_unit(viewer, bundle.index, video_track, frame, is_first_delivery);
  for (const OutputUnit& packet : bundle.audio.packets) {
    const Duration skew = std::chrono::abs(packet.unit.timestamp - frame.unit.timestamp);
    if (skew > max_skew) {
      violations_.add("skew", "{} is paired with audio {} us away",
                      describe_unit(video_track, frame.unit.sequence), skew.count());
    }
  }

  const Epoch epoch = frame.epochs.empty() ? Epoch{} : frame.epochs.back();
  const bool starts_with_keyframe = bundle.video.frames.front().unit.has_flag(unit_flags::keyframe);
  bool is_decodable =
      (std::exchange(viewer.decoder_epoch, epoch) == epoch && follows_last_frame) || starts_with_keyframe;
  uint64_t sequence = frame.unit.sequence + 1 - bundle.video.frames.size();
  for (const OutputUnit& reference : std::span(bundle.video.frames).first(bundle.video.frames.size() - 1)) {
    const auto source = source_units_.find(UnitKey(reference.unit));
    is_decodable = is_decodable && reference.epochs == frame.epochs &&
                   reference.unit.has_flag(unit_flags::decode_only) &&
                   reference.unit.sequence == sequence++ && source != source_units_.end();
    if (is_decodable) check_content(video_track, reference, source->second);
  }
  if (!is_decodable && !log_.may_diverge(log_.find_channel(viewer.incarnation))) {
    violations_.add("undecodable_frame",
                    "{} in bundle={} lacks its references at {}: frame_count={} follows_last_frame={}",
                    describe_unit(video_track, frame.unit.sequence), bundle.index, describe_viewer(viewer),
                    bundle.video.frames.size(), follows_last_frame);
  }
}

void ChannelChecker::check_unit(ViewerHistory& viewer, BundleIndex index, TrackIndex track,
                                const OutputUnit& output, bool is_first_delivery) {
  const Unit& unit = output.unit;
  const auto source = source_units_.find(UnitKey(unit));
  const std::vector<TrackIndex>& chain = chains_[track];
  if (source == source_units_.end() || output.epochs.size() != chain.size()) {
    return violations_.add("wrong_content", "{} was never published or has epoch_count={}",
                           describe_unit(track, unit.sequence), output.epochs.size());
  }

  const ChannelId channel = log_.find_channel(viewer.incarnation);
  check_order(viewer, track, unit, source->second.unit);
  for (size_t depth = 0; depth < chain.size(); ++depth) {
    const Epoch epoch = output.epochs[depth];
    // Captions may lag, so they are not compared with the audio of the same upstream track.
    const bool is_comparable =
        epoch != Epoch{} &&
        (track != config_.outputs[viewer.output_index].caption_track || chain[depth] == track);
    if (is_comparable && std::exchange(viewer.highest_epochs[chain[depth]], epoch) > epoch &&
        !log_.may_diverge(channel)) {
      violations_.add("epoch_regression", "{} goes back to epoch {}.{} at {}",
                      describe_unit(chain[depth], unit.sequence), epoch.term, epoch.counter,
                      describe_viewer(viewer));
    }
    if (is_first_delivery && !log_.is_decision_durable(channel, chain[depth], unit, epoch)) {
      violations_.add("uncommitted_output", "{} was released before its decision reached two disks",
                      describe_unit(chain[depth], unit.sequence));
    }
  }
  if (is_first_delivery) check_content(track, output, source->second);
  if (log_.count_lossy_takeovers(channel) == 0 || log_.may_diverge(channel)) return;
  const ChannelId origin = log_.find_bundle_origin(viewer.incarnation, viewer.output_index, index);
  const std::pair version{index, output};
  if (unit_versions_.try_emplace({origin, viewer.output_index, track, UnitKey(unit)}, version)
          .first->second != version) {
    violations_.add("divergent_history", "{} in bundle={} at {} differs from what another viewer has got",
                    describe_unit(track, unit.sequence), index, describe_viewer(viewer));
  }
}

void ChannelChecker::check_order(ViewerHistory& viewer, TrackIndex track, const Unit& unit,
                                 const Unit& source) {
  const ChannelId channel = log_.find_channel(viewer.incarnation);
  const Duration session = unit.get_duration() - config_.request.rates[unit.source].unit_interval;
  const Duration offset = unit.timestamp - source.timestamp;
  const Duration expected_offset =
      timestamp_offsets_.try_emplace({channel, session.count()}, offset).first->second;
  if (offset != expected_offset) {
    violations_.add("inconsistent_offset",
                    "{} at {} has offset_us={}, but other units of its session have offset_us={}",
                    describe_unit(track, unit.sequence), describe_viewer(viewer), offset.count(),
                    expected_offset.count());
  }
  viewer.spliced_tracks.erase(track);
  ViewerHistory::Track& history = viewer.tracks[track];
  const bool is_in_order = history.units.empty() || history.last_timestamp < unit.timestamp;
  const bool is_new = history.units.emplace(unit).second;
  history.last_timestamp = unit.timestamp;
  if (log_.may_diverge(channel)) return;
  if (!is_new) {
    violations_.add("duplicate_unit", "{} is repeated at {}", describe_unit(track, unit.sequence),
                    describe_viewer(viewer));
  }
  if (!is_in_order) {
    violations_.add("timestamp_regression", "{} is not later than the unit before it at {}",
                    describe_unit(track, unit.sequence), describe_viewer(viewer));
  }
}

std::set<UnitKey> ChannelChecker::list_lost_units() const {
  std::set<UnitKey> units;
  for (const auto& [key, source] : source_units_) {
    if (source.outcome == UnitOutcome::acknowledged && source.is_in_loss_record) units.insert(key);
  }
  return units;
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

void ChannelChecker::check_completeness(const ViewerHistory& viewer, bool has_regular_end) const {
  for (const TrackIndex track : list_output_tracks(config_.outputs[viewer.output_index]))
    check_track_completeness(viewer, track, has_regular_end);
}

void ChannelChecker::check_track_completeness(const ViewerHistory& viewer, TrackIndex track,
                                              bool has_regular_end) const {
  const std::set<UnitKey> no_units;
  const std::set<UnitKey>& units = viewer.tracks.contains(track) ? viewer.tracks.at(track).units : no_units;
  const ChannelId channel = log_.find_channel(viewer.incarnation);
  // By kind and cause.
  std::map<std::pair<std::string, std::string>, std::vector<uint64_t>> sequences;
  for (const auto& [key, source] : source_units_) {
    if (key.source != config_.tracks[track].source) continue;
    const bool is_after_start =
        viewer.is_recording ? source.incarnation == channel : !units.empty() && *units.begin() < key;
    const bool is_before_end =
        (has_regular_end && source.incarnation == channel) || (!units.empty() && key < *units.rbegin());
    if (units.contains(key)) {
      if (source.outcome == UnitOutcome::rejected)
        sequences[{"rejected_unit_delivered", "it was rejected"}].push_back(key.sequence);
    } else if (source.outcome == UnitOutcome::acknowledged && is_after_start && is_before_end) {
      if (const auto violation = judge_omission(viewer, track, source))
        sequences[{violation->kind, violation->detail}].push_back(key.sequence);
    }
  }
  for (const auto& [problem, affected] : sequences) {
    violations_.add(problem.first, "{}..{} unit_count={} at {}: {}; takeovers={} lossy_takeovers={}",
                    describe_unit(track, affected.front()), affected.back(), affected.size(),
                    describe_viewer(viewer), problem.second, log_.count_takeovers(channel),
                    log_.count_lossy_takeovers(channel));
  }
}

std::optional<Violation> ChannelChecker::judge_omission(const ViewerHistory& viewer, TrackIndex track,
                                                        const SourceUnit& source) const {
  const UnitKey key(source.unit);
  const bool is_on_no_disk = log_.is_unit_lost(source.incarnation, key);
  // A diverged log may put a unit into a bundle that a viewer has already passed.
  if (log_.may_diverge(source.incarnation) && (is_on_no_disk || track != video_track || !viewer.is_recording))
    return std::nullopt;
  if (!source.is_in_loss_record) {
    return Violation{viewer.is_recording ? "missing_unit" : "skipped_unit",
                     is_on_no_disk ? "acknowledged and on no disk, but no LossRecord names it"
                                   : "acknowledged, and no LossRecord names it"};
  }
  if (source.holder)
    return Violation{"needless_loss", "a LossRecord names it, although " + *source.holder + " held it"};
  const SourceTime timestamp = log_.find_timestamp(source.incarnation, key).value();
  const auto names_unit = [&](const LostRange& range) { return contains_unit(range, key.source, timestamp); };
  if (std::ranges::any_of(viewer.announced_losses, names_unit)) return std::nullopt;
  return Violation{"unannounced_loss", "a LossRecord names it, but no UnitsLost"};
}

std::string ChannelChecker::describe_unit(TrackIndex track, uint64_t sequence) const {
  return fmt::format("name={} track={} sequence={}", config_.request.name, config_.tracks[track].name,
                     sequence);
}

std::string ChannelChecker::describe_viewer(const ViewerHistory& viewer) {
  return fmt::format("viewer={} output={} incarnation={} is_recording={}", viewer.viewer_index,
                     viewer.output_index, to_integer(viewer.incarnation), viewer.is_recording);
}

}  // namespace tracksplit
