#include "media/gateway/end_to_end/interruptions.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "channel/merge/silence.h"

namespace tracksplit {
namespace {

/// Between timestamps; more than two frames or three packets.
constexpr Duration min_gap = 70ms;
constexpr Duration event_interval = 1s;
/// From the first to the last frame of a flash, with rounding.
constexpr Duration event_duration = 101ms;
/// A stage repeats a picture for the last units before a gap, if their B-frames are missing.
constexpr Duration max_reorder_delay = 67ms;
/// Between the last frame and the last packet. An interruption thus excuses at most one event.
constexpr Duration max_cut_distance = 500ms;
static_assert(max_cut_distance + max_reorder_delay + 3 * max_skew < event_interval);
/// The frames that HLS replays for a new viewer are shorter.
constexpr Duration min_visible_duration = 1ms;

bool is_gap(const Unit& before, const Unit& after) { return after.timestamp - before.timestamp > min_gap; }

}  // namespace

std::vector<Interruption> find_interruptions(const PerSource<std::vector<Unit>>& units) {
  std::vector<Interruption> interruptions;
  for (size_t index = 1; index < units.video.size(); ++index) {
    if (!is_gap(units.video[index - 1], units.video[index])) continue;
    const SourceTime last_time = units.video[index - 1].timestamp;
    const SourceTime resume_time = units.video[index].timestamp;
    const auto packet = std::ranges::adjacent_find(units.audio, [&](const Unit& before, const Unit& after) {
      return is_gap(before, after) && before.timestamp < resume_time && after.timestamp > last_time;
    });
    interruptions.push_back(
        {{last_time, packet == units.audio.end() ? last_time : packet->timestamp}, resume_time});
  }
  return interruptions;
}

std::vector<Unit> terminate_audio_runs(const std::vector<Unit>& packets) {
  std::vector<Unit> result;
  for (const Unit& packet : packets) {
    if (!result.empty() && is_gap(result.back(), packet)) {
      Unit silence = result.back();
      silence.timestamp += silence.get_duration();
      replace_with_silence(silence, MediaFormat::h264_aac);
      result.push_back(std::move(silence));
    }
    result.push_back(packet);
  }
  return result;
}

void check_held_pictures(std::vector<Unit>& frames, const std::vector<Interruption>& interruptions) {
  if (interruptions.empty()) return;
  const std::set<SourceTime> white_times = analyze_clip({frames, {}}).white_picture_times;
  for (const Interruption& interruption : interruptions) {
    const auto first =
        std::ranges::upper_bound(frames, interruption.last_times.video + 1ms, {}, &Unit::timestamp);
    const auto end = std::ranges::lower_bound(frames, interruption.resume_time - 1ms, {}, &Unit::timestamp);
    ASSERT_TRUE(first != frames.begin() && end != frames.end());
    const bool is_white = white_times.contains(std::prev(first)->timestamp);
    for (auto frame = first; frame < end; ++frame) {
      frame->flags |= unit_flags::decode_only;
      if (std::next(frame)->timestamp - frame->timestamp < min_visible_duration) continue;
      EXPECT_EQ(white_times.contains(frame->timestamp), is_white)
          << "timestamp_us=" << frame->timestamp.time_since_epoch().count();
    }
  }
}

std::vector<SourceTime> find_cut_events(const ClipAnalysis& analysis,
                                        const std::vector<Interruption>& interruptions) {
  std::vector<SourceTime> event_times;
  if (analysis.beep_times.empty()) return event_times;
  for (const Interruption& interruption : interruptions) {
    const auto [video_time, audio_time] = interruption.last_times;
    EXPECT_LE(abs(video_time - audio_time), max_cut_distance);
    const SourceTime start = std::min(video_time - max_reorder_delay, audio_time) - max_skew;
    const SourceTime end = std::max(video_time, audio_time + max_skew) + max_skew;
    for (SourceTime time = analysis.beep_times.front(); time <= end; time += event_interval) {
      if (time >= start) event_times.push_back(time);
    }
  }
  return event_times;
}

void erase_events(ClipAnalysis& analysis, const std::vector<SourceTime>& event_times) {
  for (const SourceTime event_time : event_times) {
    const auto is_in_event = [&](SourceTime time) { return abs(time - event_time) <= event_duration; };
    std::erase_if(analysis.flash_times, is_in_event);
    std::erase_if(analysis.beep_times, is_in_event);
  }
}

void restore_withheld_flash_starts(ClipAnalysis& analysis, const std::vector<Unit>& frames) {
  for (SourceTime& flash_time : analysis.flash_times) {
    const auto beep = std::ranges::lower_bound(analysis.beep_times, flash_time - event_duration - max_skew);
    if (beep == analysis.beep_times.end()) continue;
    const SourceTime earliest_time = flash_time - event_duration;
    for (auto frame = std::ranges::lower_bound(frames, flash_time - 1ms, {}, &Unit::timestamp);
         frame != frames.begin() && (--frame)->has_flag(unit_flags::withheld) &&
         frame->timestamp >= earliest_time;) {
      if (abs(frame->timestamp - *beep) < abs(flash_time - *beep)) flash_time = frame->timestamp;
    }
  }
}

}  // namespace tracksplit
