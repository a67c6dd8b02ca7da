#include "bench/channel_model.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "adapters/stage/synthetic_payload.h"
#include "base/core/output_delay.h"

namespace tracksplit::bench {
namespace {

constexpr std::array<std::string_view, stage_count> stage_names{"video", "denoise", "translate", "captions"};

size_t round_payload_size(double size) {
  return static_cast<size_t>(std::clamp<double>(std::round(size), 1, max_payload_size));
}

double compute_byte_count(double kbps, Duration duration) { return kbps * duration.count() / 8000; }

/// Returns the first sequence number for which the monotonic `predicate` is false.
template <class Predicate>
uint64_t count_leading_units(Predicate predicate) {
  return *std::ranges::partition_point(std::views::iota(uint64_t{0}, uint64_t{1} << 32), predicate);
}

Duration get_delay_range(const SyntheticWork& work) {
  return work.jitter + work.sentence_duration + (work.has_bursts() ? work.burst_delay : 0us);
}

}  // namespace

ChannelModel::ChannelModel(const Scenario& scenario, const ChannelGroup& group, uint32_t index,
                           Duration start)
    : scenario_(scenario),
      group_(group),
      index_(index),
      name_(get_channel_name(index)),
      start_(start),
      stop_(std::min(scenario.duration, group.stop.value_or(scenario.duration))) {
  for (const Source source : all_sources) {
    if (group.restart) {
      restart_sequences_[source] = count_leading_units(
          [&](uint64_t sequence) { return get_media_offset(source, sequence) < *group.restart; });
    }
    unit_counts_[source] =
        count_leading_units([&](uint64_t sequence) { return get_nominal_time(source, sequence) < stop_; });
    jitter_keys_[source] = get_source_key(source, UINT64_MAX);
  }
  frame_sizes_ = compute_frame_sizes(group.frame_rate);
  restart_frame_sizes_ = compute_frame_sizes(get_restart_frame_rate());
  packet_size_ = round_payload_size(compute_byte_count(group.kbps.audio, group.audio_packet_duration));
  track_keys_.resize(group.languages.size());
  const StageConfig denoise = make_synthetic_stage_config(scenario.work.denoise);
  for (size_t language = 0; language < track_keys_.size(); ++language) {
    const StageConfig translate =
        is_translated(language) ? make_synthetic_stage_config(scenario.work.translate) : StageConfig{};
    sentence_delays_.push_back(
        compute_sentence_delay(denoise.max_latency + translate.max_latency,
                               std::max(denoise.max_replay_time, translate.max_replay_time)));
    for (size_t stage = 0; stage < stage_count; ++stage) {
      track_keys_[language][stage] =
          derive_track_key(scenario.seed, name_, get_track_name(static_cast<Stage>(stage), language));
    }
  }
}

ChannelModel::FrameSizes ChannelModel::compute_frame_sizes(FrameRate rate) const {
  const Duration group_duration = std::max(group_.keyframe_interval, rate.get_duration());
  const double delta_frame_count =
      static_cast<double>(group_duration.count()) / rate.get_duration().count() - 1;
  const double delta_frame_size = compute_byte_count(group_.kbps.video, group_duration) /
                                  (delta_frame_count + group_.keyframe_size_ratio);
  return {round_payload_size(delta_frame_size),
          round_payload_size(delta_frame_size * group_.keyframe_size_ratio)};
}

ChannelRequest ChannelModel::make_request() const {
  const auto round_up = [](double kbps) { return static_cast<uint32_t>(std::ceil(kbps)); };
  ChannelRequest request{.name = name_, .languages = group_.languages, .playout_delay = group_.playout_delay};
  request.rates.video = {group_.declared_frame_rate.value_or(group_.frame_rate).get_duration(),
                         round_up(group_.declared_video_kbps.value_or(group_.kbps.video))};
  request.rates.audio = {group_.audio_packet_duration, round_up(group_.kbps.audio)};
  return request;
}

ChannelRequest ChannelModel::make_restart_request() const {
  ChannelRequest request = make_request();
  if (group_.restart_frame_rate)
    request.rates.video.unit_interval = group_.restart_frame_rate->get_duration();
  return request;
}

Bundle ChannelModel::renumber_units(Bundle bundle) const {
  for (auto* outputs : {&bundle.video.frames, &bundle.audio.packets, &bundle.audio.captions}) {
    const Source source = outputs == &bundle.video.frames ? Source::video : Source::audio;
    for (OutputUnit& output : *outputs) {
      if (output.unit.timestamp >= get_timestamp(source, restart_sequences_[source]))
        output.unit.sequence += restart_sequences_[source];
    }
  }
  return bundle;
}

Duration ChannelModel::get_media_offset(Source source, uint64_t sequence) const {
  const auto index = static_cast<int64_t>(sequence);
  if (source == Source::audio) return group_.audio_packet_duration * index;
  if (sequence <= restart_sequences_.video) return group_.frame_rate.get_duration(index);
  const auto restart_index = static_cast<int64_t>(restart_sequences_.video);
  return group_.frame_rate.get_duration(restart_index) +
         get_restart_frame_rate().get_duration(index - restart_index);
}

SourceTime ChannelModel::get_timestamp(Source source, uint64_t sequence) const {
  return SourceTime(group_.first_timestamp + get_media_offset(source, sequence));
}

Duration ChannelModel::get_unit_duration(Source source, uint64_t sequence) const {
  return get_media_offset(source, sequence + 1) - get_media_offset(source, sequence);
}

bool ChannelModel::is_keyframe(uint64_t sequence) const {
  const auto get_interval_index = [this](uint64_t frame) {
    const Duration time = group_.keyframes_aligned ? get_nominal_time(Source::video, frame)
                                                   : get_media_offset(Source::video, frame);
    return time / group_.keyframe_interval;
  };
  return sequence == 0 || sequence == restart_sequences_.video ||
         get_interval_index(sequence) != get_interval_index(sequence - 1);
}

size_t ChannelModel::get_payload_size(Source source, uint64_t sequence) const {
  if (source == Source::audio) return packet_size_;
  const FrameSizes& sizes = sequence < restart_sequences_.video ? frame_sizes_ : restart_frame_sizes_;
  return is_keyframe(sequence) ? sizes.keyframe : sizes.delta_frame;
}

uint64_t ChannelModel::get_source_key(Source source, uint64_t sequence) const {
  return derive_source_key(scenario_.seed, name_, source, sequence);
}

uint64_t ChannelModel::get_track_key(Stage stage, size_t language_index) const {
  return track_keys_[language_index][to_integer(stage)];
}

std::string ChannelModel::get_track_name(Stage stage, size_t language_index) const {
  if (stage == Stage::translate && !is_translated(language_index)) stage = Stage::denoise;
  const std::string name(stage_names[to_integer(stage)]);
  return stage == Stage::translate ? name + "." + group_.languages[language_index] : name;
}

Unit ChannelModel::make_unit(Source source, uint64_t sequence) const {
  const bool is_independent = source == Source::audio || is_keyframe(sequence);
  return {.source = source,
          .flags = is_independent ? unit_flags::keyframe : uint8_t{0},
          .sequence = sequence,
          .timestamp = get_timestamp(source, sequence),
          .duration_us = static_cast<uint32_t>(get_unit_duration(source, sequence).count()),
          .payload = generate_payload(get_source_key(source, sequence), get_payload_size(source, sequence))};
}

Duration ChannelModel::get_nominal_time(Source source, uint64_t sequence) const {
  const double clock_rate = 1 + group_.clock_drift_ppm / 1e6;
  return start_ + Duration(static_cast<int64_t>(get_media_offset(source, sequence).count() / clock_rate));
}

uint64_t ChannelModel::find_first_blocking_unit(Source source, uint64_t sequence,
                                                Duration delay_range) const {
  const Duration earliest = get_nominal_time(source, sequence) - delay_range;
  while (sequence > 0 && get_nominal_time(source, sequence - 1) > earliest) --sequence;
  return sequence;
}

Duration ChannelModel::get_due_time(Source source, uint64_t sequence) const {
  const Duration lag =
      std::max(0us, source == Source::audio ? group_.audio_send_lag : -group_.audio_send_lag);
  Duration due = get_nominal_time(source, sequence);
  if (group_.send_jitter == 0us) return due + lag;
  // Order is kept, so a unit also waits for the jitter of the units before it.
  for (uint64_t unit = find_first_blocking_unit(source, sequence, group_.send_jitter); unit <= sequence;
       ++unit) {
    const Duration jitter(combine_keys(jitter_keys_[source], unit) % group_.send_jitter.count());
    due = std::max(due, get_nominal_time(source, unit) + jitter);
  }
  return due + lag;
}

Duration ChannelModel::compute_work_time(Stage stage, size_t language_index, uint64_t sequence) const {
  if (stage == Stage::translate && !is_translated(language_index)) return 0us;
  const WorkSpec& spec = scenario_.work;
  const SyntheticWork& work =
      *std::array{&spec.video, &spec.denoise, &spec.translate, &spec.captions}[to_integer(stage)];
  const SourceTime timestamp = get_timestamp(stage == Stage::video ? Source::video : Source::audio, sequence);
  return work.cpu + compute_synthetic_delay(work, get_track_key(stage, language_index), timestamp);
}

FrameTimes ChannelModel::compute_frame_times(uint64_t sequence, size_t language_index) const {
  const WorkSpec& work = scenario_.work;
  const Duration nominal = get_nominal_time(Source::video, sequence);
  FrameTimes times{get_due_time(Source::video, sequence),
                   nominal + std::max(group_.playout_delay, get_sentence_delay(language_index))};
  times.due = std::max(times.due, nominal + group_.audio_send_lag);

  const Duration video_range = group_.send_jitter + get_delay_range(work.video);
  for (uint64_t frame = find_first_blocking_unit(Source::video, sequence, video_range); frame <= sequence;
       ++frame) {
    const Duration finished = get_due_time(Source::video, frame) + compute_work_time(Stage::video, 0, frame);
    times.ideal_release = std::max(times.ideal_release, finished);
  }

  // The delay covers the work of the audio stages.
  if (get_sentence_delay(language_index) > 0us) return times;
  const SourceTime end =
      get_pairing_end(get_timestamp(Source::video, sequence), get_unit_duration(Source::video, sequence));
  const uint64_t last_packet = std::min<uint64_t>(
      (end - 1us - get_timestamp(Source::audio, 0)) / group_.audio_packet_duration, unit_counts_.audio - 1);
  const Duration audio_range = group_.send_jitter + get_delay_range(work.denoise) +
                               (is_translated(language_index) ? get_delay_range(work.translate) : 0us);
  Duration denoised{};
  for (uint64_t packet = find_first_blocking_unit(Source::audio, last_packet, audio_range);
       packet <= last_packet; ++packet) {
    denoised = std::max(denoised,
                        get_due_time(Source::audio, packet) + compute_work_time(Stage::denoise, 0, packet));
    times.ideal_release =
        std::max(times.ideal_release, denoised + compute_work_time(Stage::translate, language_index, packet));
  }
  return times;
}

void ChannelModel::add_outage(const PublisherOutage& outage) { outages_.push_back(outage); }

Duration ChannelModel::get_downtime(Duration from, Duration to) const {
  Duration downtime{};
  for (const PublisherOutage& outage : outages_) {
    if (from < outage.end && outage.end <= to) downtime += outage.end - std::max(from, outage.start);
  }
  return downtime;
}

Duration ChannelModel::get_last_send_time() const {
  return !outages_.empty() && outages_.back().end >= stop_ ? outages_.back().start : stop_;
}

}  // namespace tracksplit::bench
