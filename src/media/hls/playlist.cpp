#include "media/hls/playlist.h"

#include <fmt/format.h>

#include <algorithm>

#include "adapters/stage/media_stage_configs.h"
#include "base/http/http_message.h"
#include "media/h264/bit_rate.h"
#include "media/hls/date_ranges.h"

namespace tracksplit {
namespace {

using Kind = NamedRendition::Kind;
using Segment = Rendition::Segment;

/// Parts are listed for this many of the latest segments.
constexpr size_t detailed_segment_count = 3;
/// Includes a margin for a processor failover on top of the three parts that the specification requires.
constexpr Duration part_hold_back = 1s;
/// Bounds the estimate of a bitrate.
constexpr double max_frame_rate = 120;

size_t get_size(const Segment& segment) {
  size_t size = 0;
  for (const Rendition::Part& part : segment.parts) size += part.content.data.size();
  return size;
}

struct BitRates {
  double peak = 0;
  double average = 0;
};

/// Raises `rates` to those of `rendition`.
void include_bit_rates(BitRates& rates, const Rendition& rendition) {
  const auto compute_rate = [](size_t size, Duration duration) {
    return 8.0 * size / to_seconds(std::max<Duration>(duration, 1s));
  };
  size_t total_size = 0;
  Duration total_duration{};
  for (const Segment& segment : rendition.get_segments()) {
    rates.peak = std::max(rates.peak, compute_rate(get_size(segment), segment.get_duration()));
    total_size += get_size(segment);
    total_duration += segment.get_duration();
  }
  rates.average = std::max(rates.average, std::min(rates.peak, compute_rate(total_size, total_duration)));
}

/// A show may start with silence or a still picture, and players read BANDWIDTH only once. So it is at least
/// the peak that the bundled stages reach by default, with the margin of their rate control and of MP4.
double estimate_peak_bit_rate(const PackagedPart& format, bool is_lower_video) {
  constexpr double margin = 1.2;
  constexpr double bit_rate_per_channel = 64e3;
  if (format.channel_count != 0) return margin * bit_rate_per_channel * format.channel_count;
  const PictureSize size = format.picture_size;
  const auto lower =
      std::ranges::find(lower_renditions, std::min(size.width, size.height), &LowerRendition::short_side);
  if (is_lower_video && lower != lower_renditions.end()) return margin * 1000 * lower->max_kbps;
  const double frame_rate = format.frame_duration > 0us ? 1 / to_seconds(format.frame_duration) : 0;
  return margin * h264::get_default_bit_rate(size.get_pixel_count(), std::min(frame_rate, max_frame_rate));
}

bool is_untranslated(const Rendition& rendition) {
  return std::ranges::any_of(rendition.get_segments(), [](const Segment& segment) {
    return std::ranges::any_of(segment.parts, [](const Rendition::Part& part) {
      return (part.content.flags & unit_flags::untranslated) != 0;
    });
  });
}

size_t get_first_listed_index(const Rendition& rendition) {
  const size_t count = rendition.get_segments().size();
  return count - std::min(count, Rendition::listed_segment_count + 1);
}

void write_segment(std::string& text, const Segment& segment, std::string_view suffix, bool lists_parts,
                   bool is_listed) {
  const auto output = std::back_inserter(text);
  fmt::format_to(output, "#EXT-X-PROGRAM-DATE-TIME:{}\n",
                 format_date(segment, segment.parts.front().span.start));
  if (lists_parts) {
    for (const Rendition::Part& part : segment.parts) {
      const double duration = to_seconds(part.span.end - part.span.start);
      fmt::format_to(output, "#EXT-X-PART:DURATION={:.5f},URI=\"part-{}.{}\"{}\n", duration, part.id, suffix,
                     part.content.is_independent ? ",INDEPENDENT=YES" : "");
    }
  }
  if (!is_listed) return;
  fmt::format_to(output, "#EXTINF:{:.5f},\nsegment-{}.{}\n", to_seconds(segment.get_duration()), segment.id,
                 suffix);
}

/// Returns the attributes of EXT-X-MEDIA between the group and the URI.
std::string describe_alternative(const NamedRendition& named, const std::string& source_language,
                                 bool is_default) {
  std::string name = named.language.empty() ? "Captions" : encode_url_component(named.language);
  std::string language = name;
  if (named.language.empty() || named.language == original_language) {
    language = source_language.empty() ? "und" : encode_url_component(source_language);
  } else if (is_untranslated(named.rendition)) {
    // What is not in the language does not claim it.
    name += " (untranslated)";
    language.clear();
  }
  // RFC 8216, section 4.3.4.1: AUTOSELECT needs a distinct language, and DEFAULT needs AUTOSELECT.
  return fmt::format("NAME=\"{}\"{},AUTOSELECT={},DEFAULT={}", name,
                     language.empty() ? "" : ",LANGUAGE=\"" + language + '"',
                     !language.empty() || is_default ? "YES" : "NO", is_default ? "YES" : "NO");
}

}  // namespace

std::string write_multivariant_playlist(std::string_view uri_prefix, const std::string& source_language,
                                        const std::vector<NamedRendition>& renditions) {
  std::string text = "#EXTM3U\n#EXT-X-VERSION:6\n";
  const auto output = std::back_inserter(text);
  const auto get_uri = [&](const NamedRendition& named) {
    return fmt::format("{}{}/playlist.m3u8", uri_prefix, encode_url_component(named.name));
  };
  const auto get_format = [](const NamedRendition& named) -> const PackagedPart& {
    return named.rendition.get_segments().back().parts[0].content;
  };
  std::string audio_codec;
  BitRates audio_rates;
  for (const NamedRendition& named : renditions) {
    if (named.kind == Kind::captions) {
      fmt::format_to(output, "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"captions\",{},URI=\"{}\"\n",
                     describe_alternative(named, source_language, false), get_uri(named));
    } else if (named.kind == Kind::audio) {
      const bool is_first = audio_codec.empty();
      if (is_first) audio_codec = get_format(named).codec;
      audio_rates.peak = std::max(audio_rates.peak, estimate_peak_bit_rate(get_format(named), false));
      include_bit_rates(audio_rates, named.rendition);
      fmt::format_to(output, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",{},URI=\"{}\",CHANNELS=\"{}\"\n",
                     describe_alternative(named, source_language, is_first), get_uri(named),
                     get_format(named).channel_count);
    }
  }
  for (const NamedRendition& named : renditions) {
    if (named.kind != Kind::video || named.rendition.get_segments().empty()) continue;
    const PackagedPart& video = get_format(named);
    BitRates rates{.peak = estimate_peak_bit_rate(video, &named != &renditions.front())};
    include_bit_rates(rates, named.rendition);
    fmt::format_to(output, "#EXT-X-STREAM-INF:BANDWIDTH={:.0f},AVERAGE-BANDWIDTH={:.0f},RESOLUTION={},",
                   rates.peak + audio_rates.peak, rates.average + audio_rates.average,
                   video.picture_size.format());
    if (video.frame_duration > 0us)
      fmt::format_to(output, "FRAME-RATE={:.3f},", 1 / to_seconds(video.frame_duration));
    fmt::format_to(output, "CODECS=\"{},{}\",AUDIO=\"audio\",SUBTITLES=\"captions\"\n{}\n", video.codec,
                   audio_codec, get_uri(named));
  }
  return text;
}

std::string add_delayed_languages(std::string playlist, const std::vector<std::string>& languages) {
  if (languages.empty()) return playlist;
  std::string names;
  for (const std::string& language : languages)
    names += (names.empty() ? "" : ",") + encode_url_component(language);
  return playlist.insert(
      playlist.find("#EXT-X-MEDIA"),
      "#EXT-X-SESSION-DATA:DATA-ID=\"tracksplit.delayed-languages\",VALUE=\"" + names + "\"\n");
}

std::string write_date_ranges(std::span<const NamedRendition> renditions) {
  // A range stays while any playlist has a segment for it.
  Duration start_time = Duration::max();
  for (const NamedRendition& named : renditions) {
    if (const std::deque<Segment>& segments = named.rendition.get_segments(); !segments.empty())
      start_time =
          std::min(start_time, segments[get_first_listed_index(named.rendition)].parts[0].span.start);
  }
  std::string text;
  for (const NamedRendition& named : renditions) {
    for (const Segment& segment : named.rendition.get_segments()) {
      for (const Rendition::Part& part : segment.parts) {
        if (part.span.end > start_time) text += write_mark_ranges(named.name, segment, part);
      }
    }
  }
  // Every rendition has the same cues.
  bool is_first = true;
  for (const Segment& segment : renditions.front().rendition.get_segments()) {
    if (segment.parts.back().span.end <= start_time) continue;
    if (std::exchange(is_first, false)) text += write_current_cue_ranges(segment);
    text += write_cue_ranges(segment);
  }
  return text;
}

std::string write_media_playlist(const NamedRendition& named, const std::vector<NamedRendition>& renditions,
                                 std::string_view media_query) {
  const std::string suffix = fmt::format("{}{}", named.get_extension(), media_query);
  const Rendition& rendition = named.rendition;
  const std::deque<Segment>& segments = rendition.get_segments();
  const size_t first_index = get_first_listed_index(rendition);
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-PART-INF:PART-TARGET={:.3f}\n"
      "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={:.3f}\n#EXT-X-MEDIA-SEQUENCE:{}\n",
      Rendition::target_duration.count(), to_seconds(Rendition::part_target_duration),
      to_seconds(part_hold_back), segments[first_index].number);
  const auto output = std::back_inserter(text);
  for (size_t index = first_index; index < segments.size(); ++index) {
    const Segment& segment = segments[index];
    if (named.kind != Kind::captions &&
        (index == first_index || segment.header_id != segments[index - 1].header_id)) {
      fmt::format_to(output, "#EXT-X-MAP:URI=\"init-{}.mp4\"\n", segment.header_id);
    }
    write_segment(text, segment, suffix, index + detailed_segment_count >= segments.size(),
                  rendition.is_listed(segment));
  }
  // RFC 8216bis, section 6.2.4: all playlists with date ranges have the same ones.
  text += write_date_ranges(renditions);
  if (rendition.is_finished()) return text + "#EXT-X-ENDLIST\n";

  if (!rendition.has_diverged()) {
    fmt::format_to(output, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"part-{}.{}\"\n", rendition.get_next_part_id(),
                   suffix);
  }
  for (const NamedRendition& other : renditions) {
    if (&other == &named || other.rendition.get_segments().empty()) continue;
    const Segment& last = other.rendition.get_segments().back();
    fmt::format_to(output, "#EXT-X-RENDITION-REPORT:URI=\"../{}/playlist.m3u8\",LAST-MSN={},LAST-PART={}\n",
                   encode_url_component(other.name), last.number, last.parts.size() - 1);
  }
  return text;
}

std::string add_header_hint(std::string_view playlist, uint32_t header_id) {
  if (playlist.rfind("#EXT-X-PRELOAD-HINT") == std::string_view::npos) return std::string(playlist);
  return fmt::format("{}#EXT-X-PRELOAD-HINT:TYPE=MAP,URI=\"init-{}.mp4\"\n", playlist, header_id);
}

std::string add_parameter_to_uris(std::string_view playlist, std::string_view parameter) {
  constexpr std::string_view uri_prefix = "URI=\"";
  std::string text;
  while (!playlist.empty()) {
    const std::string_view line = playlist.substr(0, playlist.find('\n') + 1);
    playlist.remove_prefix(line.size());
    size_t uri_end = line.size() - 1;
    if (line.starts_with('#')) {
      const size_t attribute = line.find(uri_prefix);
      uri_end =
          attribute == std::string_view::npos ? attribute : line.find('"', attribute + uri_prefix.size());
    }
    text += line.substr(0, uri_end);
    if (uri_end == std::string_view::npos) continue;
    text.append(line.find('?') < uri_end ? "&" : "?").append(parameter).append(line.substr(uri_end));
  }
  return text;
}

}  // namespace tracksplit
