#include "media/gateway/clip/flash_and_beep.h"

#include <algorithm>

#include "media/gateway/clip/ffmpeg_process.h"

namespace tracksplit {
namespace {

constexpr size_t aac_frame_sample_count = 1024;
constexpr uint8_t min_flash_brightness = 160;
/// Of 8-bit samples, after a high-pass filter: the beep is pitched above all synthesized speech, because a
/// translator may speak at any moment, and attenuates the beep to a fifth meanwhile.
constexpr int min_beep_amplitude = 4;
/// A flash or a beep is over before this.
constexpr Duration min_event_distance = 500ms;

std::string decode_units(const std::vector<Unit>& units, const char* input_format,
                         const char* output_arguments, size_t size_per_unit, std::string& errors) {
  if (units.empty()) return "";
  const TemporaryFile input;
  {
    std::ofstream file(input.path, std::ios::binary);
    for (const Unit& unit : units) file << unit.payload.as_text();
  }
  FfmpegProcess decoder(fmt::format("-err_detect explode -threads 1 -f {} -i {} {} -", input_format,
                                    input.path, output_arguments));
  std::string output = decoder.get_output();
  errors += decoder.get_errors();
  if (output.size() == units.size() * size_per_unit) return output;
  errors += fmt::format("{} units of {} decoded to {} frames\n", units.size(), input_format,
                        output.size() / size_per_unit);
  return "";
}

void record_event(std::vector<SourceTime>& times, SourceTime time) {
  if (times.empty() || time - times.back() > min_event_distance) times.push_back(time);
}

}  // namespace

std::string format_clip_arguments(const ClipOptions& options, const std::string& url) {
  const char* pacing = options.is_real_time ? "-re" : "";
  // The events last 100 ms from the middle of each second. The flash starts with the nearest frame.
  return fmt::format(
      "{0} -f lavfi -i "
      "color=c=0x303030:s=320x180:r={1},drawbox=c=white:t=fill:enable='between(mod(t,1),0.484,0.6)' "
      "{0} -f lavfi -i aevalsrc='0.7*sin(2*PI*13000*t)*between(mod(t,1),0.5,0.6)':s={2} -t {3} "
      "-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -pix_fmt yuv420p -g 30 -sc_threshold 0 "
      "-bf {4} -b_strategy 0 -c:a aac -ac {5} {6} -f {7} {8}",
      pacing, options.frame_rate, options.sample_rate, options.duration_s, options.b_frame_count,
      options.channel_count, options.extra_arguments, url.starts_with("rtmp") ? "flv" : "mpegts", url);
}

Duration ClipAnalysis::get_max_skew() const {
  Duration max_skew{};
  for (const SourceTime flash_time : flash_times) {
    Duration skew = Duration::max();
    for (const SourceTime beep_time : beep_times) skew = std::min(skew, abs(beep_time - flash_time));
    max_skew = std::max(max_skew, skew);
  }
  return max_skew;
}

ClipAnalysis analyze_clip(const PerSource<std::vector<Unit>>& units) {
  ClipAnalysis analysis;
  // One byte of brightness per picture, in presentation order, which is the order of the units' timestamps.
  const std::string pictures = decode_units(
      units.video, "h264 -r 30", "-fps_mode passthrough -vf scale=1:1:flags=area -pix_fmt gray -f rawvideo",
      1, analysis.errors);
  for (size_t index = 0; index < pictures.size(); ++index) {
    const Unit& unit = units.video[index];
    if (static_cast<uint8_t>(pictures[index]) < min_flash_brightness ||
        unit.has_flag(unit_flags::decode_only))
      continue;
    analysis.white_picture_times.insert(unit.timestamp);
    record_event(analysis.flash_times, unit.timestamp);
  }
  const std::string samples =
      decode_units(units.audio, "aac", "-ac 1 -af highpass=11000,highpass=11000 -f u8",
                   aac_frame_sample_count, analysis.errors);
  for (size_t index = 0; index < samples.size(); ++index) {
    const int amplitude = std::abs(static_cast<uint8_t>(samples[index]) - 128);
    if (amplitude < min_beep_amplitude) continue;
    const Unit& unit = units.audio[index / aac_frame_sample_count];
    const int64_t offset_us = unit.duration_us * (index % aac_frame_sample_count) / aac_frame_sample_count;
    record_event(analysis.beep_times, unit.timestamp + Duration(offset_us));
    analysis.beep_amplitudes.resize(analysis.beep_times.size());
    analysis.beep_amplitudes.back() = std::max(analysis.beep_amplitudes.back(), amplitude);
  }
  return analysis;
}

}  // namespace tracksplit
