#include "media/recording/recording_playlist.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/hls/output_renditions.h"

namespace tracksplit {
namespace {

/// RFC 8216, section 6.2.2.
constexpr Duration min_window = 3 * Rendition::target_duration;

struct ListedSegment {
  std::string_view track_name;
  const RecordedSegment* segment = nullptr;
};

/// Until a lower video has appeared, it has the files of the next better one.
std::vector<ListedSegment> list_files(const RecordingIndex& index, std::string_view track_name) {
  const std::vector<const RecordedSegment*> own = index.list_segments(track_name);
  std::vector<ListedSegment> files;
  if (const auto* video = std::find(video_names.begin() + 1, video_names.end(), track_name);
      video != video_names.end()) {
    files = list_files(index, *(video - 1));
    std::erase_if(files, [&](const ListedSegment& file) {
      return !own.empty() && file.segment->start >= own[0]->start;
    });
  }
  for (const RecordedSegment* segment : own) files.push_back({track_name, segment});
  return files;
}

/// RFC 8216bis, section 6.2.4: all playlists have the same ranges.
std::string write_recorded_ranges(const RecordingIndex& index, MediaSpan span) {
  std::string text;
  std::string_view earlier_cues;
  for (const RecordedTrack& track : index.chunks.back()->tracks) {
    for (const RecordedSegment* segment : index.list_segments(track.name)) {
      if (segment->get_end() <= span.start) {
        if (!segment->cue_ranges.empty()) earlier_cues = segment->cue_ranges;
      } else if (segment->start < span.end) {
        text.append(segment->cue_ranges).append(segment->mark_ranges);
      }
    }
  }
  return text.insert(0, earlier_cues);
}

/// A player has one position in all tracks, so a growing playlist ends with the most delayed one.
MediaSpan get_listed_span(const IndexEntry& last, std::optional<Duration> window) {
  const Duration end = std::ranges::min(last.tracks, {}, &RecordedTrack::end).end;
  return {window ? end - std::max(*window, min_window) : Duration::min(),
          last.is_ended ? Duration::max() : end};
}

}  // namespace

std::optional<std::string> write_recorded_playlist(const RecordingIndex& index, const std::string& track_name,
                                                   std::optional<Duration> window) {
  if (index.chunks.empty() || index.chunks.back()->multivariant_playlist.empty()) return std::nullopt;
  const IndexEntry& last = *index.chunks.back();
  const std::vector<ListedSegment> files = list_files(index, track_name);
  if (files.empty()) return std::nullopt;
  const MediaSpan span = get_listed_span(last, window);
  const auto first = std::ranges::find_if(
      files, [&](const ListedSegment& file) { return file.segment->get_end() > span.start; });
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n{}",
                  Rendition::target_duration.count(), first - files.begin(),
                  last.is_ended && !window ? "#EXT-X-PLAYLIST-TYPE:VOD\n" : "");
  const auto output = std::back_inserter(text);
  for (auto file = first; file != files.end() && file->segment->start < span.end; ++file) {
    const RecordedSegment& segment = *file->segment;
    const std::string directory =
        file->track_name == track_name ? "" : fmt::format("../{}/", file->track_name);
    if (!is_caption_track(track_name) &&
        (file == first || segment.header_id != (file - 1)->segment->header_id))
      fmt::format_to(output, "#EXT-X-MAP:URI=\"{}{}\"\n", directory, format_header_name(segment.header_id));
    fmt::format_to(output, "#EXT-X-PROGRAM-DATE-TIME:{}\n#EXTINF:{:.5f},\n{}{}\n", segment.date,
                   to_seconds(segment.duration), directory, format_segment_name(track_name, segment));
  }
  return text + write_recorded_ranges(index, span) + (last.is_ended ? "#EXT-X-ENDLIST\n" : "");
}

}  // namespace tracksplit
