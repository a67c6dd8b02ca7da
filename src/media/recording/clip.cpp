#include "media/recording/clip.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/core/checksum.h"
#include "media/cmaf/media_time.h"
#include "media/recording/remuxer.h"

namespace tracksplit {
namespace {

constexpr std::string_view audio_prefix = "audio-";
/// Audio needs the packet before the first, and a segment has packets that start slightly before it.
constexpr Duration audio_margin = 200ms;

Bytes read_listed_file(const RecordingDirectory& directory, const std::string& path, uint32_t checksum) {
  const std::optional<Bytes> content = directory.read_file(path);
  if (!content || compute_checksum(*content) != checksum)
    throw std::runtime_error(fmt::format("the recording's file {} is missing or damaged", path));
  return *content;
}

/// Returns a header and the segments that `span` needs.
std::string read_track(const RecordingDirectory& directory, const RecordingIndex& index,
                       const std::string& name, MediaSpan span) {
  const std::vector<const RecordedSegment*> segments = index.list_segments(name);
  auto segment =
      std::ranges::find_if(segments, [&](const auto* item) { return item->get_end() > span.start; });
  if (segment == segments.end()) throw std::invalid_argument("start_s is after the end of the recording");
  while (segment != segments.begin() && !(*segment)->is_independent) --segment;
  const uint32_t header_id = (*segment)->header_id;
  std::string content(
      read_listed_file(directory, name + '/' + format_header_name(header_id), header_id).as_text());
  for (; segment != segments.end() && (*segment)->start < span.end; ++segment) {
    // Video has its parameter sets in band.
    if ((*segment)->header_id != header_id && name.starts_with(audio_prefix))
      throw std::invalid_argument(
          "the audio format changes within the range, which one MP4 track cannot hold");
    content +=
        read_listed_file(directory, name + '/' + format_segment_name(name, **segment), (*segment)->checksum)
            .as_text();
    if (content.size() > max_clip_size)
      throw std::invalid_argument(fmt::format("the clip exceeds max_size_mib={}", max_clip_size >> 20));
  }
  return content;
}

/// The default audio is the first in the multivariant playlist.
std::string choose_audio_track(const IndexEntry& entry, const std::string& language) {
  std::map<size_t, std::string> languages;
  for (const RecordedTrack& track : entry.tracks) {
    if (track.name.starts_with(audio_prefix))
      languages[entry.multivariant_playlist.find(track.name + '/')] = track.name.substr(audio_prefix.size());
  }
  std::string list;
  for (const auto& [position, name] : languages) {
    if (language.empty() || name == language) return std::string(audio_prefix) + name;
    list += (list.empty() ? "" : ", ") + name;
  }
  throw std::invalid_argument("the recording's languages are " + list);
}

}  // namespace

std::string make_clip(const RecordingDirectory& directory, const ClipRequest& request) {
  const RecordingIndex index = directory.read_index();
  if (index.chunks.empty() || index.chunks.back()->multivariant_playlist.empty())
    throw std::invalid_argument("the recording has no media");
  const IndexEntry& last = *index.chunks.back();
  const std::string audio_name = choose_audio_track(last, request.language);
  const Duration origin = index.list_segments("video").at(0)->start;
  const MediaSpan span{origin + request.start, origin + request.end};
  const Duration recorded_end = std::min(last.find_track("video")->end, last.find_track(audio_name)->end);
  if (span.start >= recorded_end || (!last.is_ended && span.end > recorded_end)) {
    throw std::invalid_argument(
        fmt::format("the recording has only duration_s={:.3f}", to_seconds(recorded_end - origin)));
  }
  return load_remuxer().write_clip(
      read_track(directory, index, "video", span),
      read_track(directory, index, audio_name,
                 {span.start - audio_margin, std::min(span.end + audio_margin, recorded_end)}),
      span.start, span.end);
}

}  // namespace tracksplit
