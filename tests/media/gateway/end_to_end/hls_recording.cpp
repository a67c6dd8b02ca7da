#include "media/gateway/end_to_end/hls_recording.h"

#include <regex>

#include "media/aac/adts.h"

namespace tracksplit {

HlsRecording::HlsRecording(const std::string& url, size_t language_count)
    : audio_(language_count), player_(format_arguments(url)) {}

PerSource<std::vector<Unit>> HlsRecording::read_units(size_t language_index) {
  player_.get_exit_status();
  return {read_track(video_, Source::video), read_track(audio_.at(language_index), Source::audio)};
}

std::string HlsRecording::format_arguments(const std::string& url) const {
  // With -xerror, a timestamp that goes back is an error instead of being corrected.
  std::string arguments = fmt::format(
      "-xerror -copyts -copytb 1 -live_start_index 0 -i {0} -map 0:v:0 -c copy -bsf h264_mp4toannexb -f h264 "
      "{1} "
      "-map 0:v:0 -c copy -bsf h264_mp4toannexb -f framecrc {2}",
      url, video_.payloads.path, video_.packet_list.path);
  for (size_t index = 0; index < audio_.size(); ++index) {
    arguments += fmt::format(" -map 0:a:{0} -c copy -f adts {1} -map 0:a:{0} -c copy -f framecrc {2}", index,
                             audio_[index].payloads.path, audio_[index].packet_list.path);
  }
  return arguments;
}

std::vector<Unit> HlsRecording::read_track(const Track& track, Source source) {
  const std::string list = read_file(track.packet_list.path);
  std::smatch time_base;
  if (!std::regex_search(list, time_base, std::regex(R"(#tb 0: 1/(\d+))"))) return {};
  const auto parse_time = [&](const std::string& ticks) {
    return Duration(1s) * std::stoll(ticks) / std::stoll(time_base[1]);
  };
  Bytes payloads = Bytes::copy_from(read_file(track.payloads.path));
  std::vector<Unit> units;
  // The columns are the stream, the decode time, the presentation time, the duration and the size.
  const std::regex line(R"(\n0, +\d+, +(\d+), +(\d+), +(\d+))");
  for (std::sregex_iterator match(list.begin(), list.end(), line); match != std::sregex_iterator(); ++match) {
    const size_t size = std::stoull((*match)[3]) + (source == Source::audio ? AdtsHeader::min_size : 0);
    const Bytes payload = payloads.slice(0, std::min(size, payloads.size()));
    payloads.remove_prefix(payload.size());
    units.push_back({.source = source,
                     .timestamp = SourceTime(parse_time((*match)[1])),
                     .duration_us = static_cast<uint32_t>(parse_time((*match)[2]).count()),
                     .payload = payload});
  }
  return units;
}

}  // namespace tracksplit
