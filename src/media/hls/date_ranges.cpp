#include "media/hls/date_ranges.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "base/http/http_message.h"
#include "media/scte35/splice_info.h"

namespace tracksplit {
namespace {

using Command = SpliceInfo::Command;
using Segment = Rendition::Segment;

/// By CueKind.
constexpr std::array<std::string_view, 4> kind_names{"json", "cue_point", "id3", "scte35"};

Duration get_unix_time(const Segment& segment, Duration media_time) {
  const std::optional<Duration> offset = segment.timeline.unix_offset;
  return std::clamp<Duration>(offset ? media_time - to_media_time({}) + *offset : media_time, 0s,
                              std::chrono::years(8000));
}

std::string format_hexadecimal(const std::string& data) {
  const std::span bytes(reinterpret_cast<const uint8_t*>(data.data()), data.size());
  return fmt::format("0x{:02X}", fmt::join(bytes, ""));
}

/// An ID never has two start dates, even if the time of day is corrected while its cue is current.
std::string open_range(const Segment& segment, std::string_view prefix, const Cue& cue) {
  const Duration time = to_media_time(cue.timestamp);
  return fmt::format("#EXT-X-DATERANGE:ID=\"{}-{:016x}-{}\",START-DATE=\"{}\"", prefix, cue.id,
                     get_unix_time(segment, time) / 1s, format_date(segment, time));
}

std::string write_cue_range(const Segment& segment, const Cue& cue) {
  const bool is_text = cue.kind == CueKind::json || cue.kind == CueKind::cue_point;
  return fmt::format(
      "{},CLASS=\"tracksplit.cue\",X-CUE-ID=\"{:016x}\",X-AT-US=\"{}\",X-KIND=\"{}\",X-DATA={}\n",
      open_range(segment, "cue", cue), cue.id, cue.timestamp.time_since_epoch().count(),
      kind_names.at(to_integer(cue.kind)),
      is_text ? '"' + encode_url_component(cue.data) + '"' : format_hexadecimal(cue.data));
}

/// Section 4.3.2.7.1 of RFC 8216. `previous` is the SCTE-35 cue before `cue`, or null.
std::string write_splice_range(const Segment& segment, const Cue& cue, const Cue* previous) {
  const std::optional<SpliceInfo> info = parse_splice_info(cue.data);
  if (!info) return "";
  const std::string section = format_hexadecimal(cue.data);
  if (info->command == Command::out_of_network) {
    const std::string duration =
        info->break_duration ? fmt::format(",PLANNED-DURATION={:.3f}", to_seconds(*info->break_duration))
                             : "";
    return fmt::format("{}{},SCTE35-OUT={}\n", open_range(segment, "splice", cue), duration, section);
  }
  const bool is_return = info->command == Command::into_network;
  const std::optional<SpliceInfo> start =
      previous != nullptr ? parse_splice_info(previous->data) : std::nullopt;
  if (is_return && start && start->command == Command::out_of_network &&
      previous->timestamp <= cue.timestamp) {
    return fmt::format("{},DURATION={:.3f},SCTE35-IN={}\n", open_range(segment, "splice", *previous),
                       to_seconds(cue.timestamp - previous->timestamp), section);
  }
  return fmt::format("{},SCTE35-{}={}\n", open_range(segment, "splice", cue), is_return ? "IN" : "CMD",
                     section);
}

}  // namespace

std::string format_date(const Segment& segment, Duration media_time) {
  const Duration time = get_unix_time(segment, media_time);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(time / 1s), time / 1ms % 1000);
}

std::string write_mark_ranges(const std::string& rendition_name, const Segment& segment,
                              const Rendition::Part& part) {
  std::string text;
  const auto write_mark = [&](std::string_view id_suffix, std::string_view class_name,
                              std::string_view content) {
    fmt::format_to(std::back_inserter(text),
                   "#EXT-X-DATERANGE:ID=\"{}-{}{}\",CLASS=\"tracksplit.{}\",START-DATE=\"{}\","
                   "DURATION={:.3f},X-CONTENT=\"{}\",X-RENDITION=\"{}\"\n",
                   encode_url_component(rendition_name), part.id, id_suffix, class_name,
                   format_date(segment, part.span.start), to_seconds(part.span.end - part.span.start),
                   content, encode_url_component(rendition_name));
  };
  const uint8_t flags = part.content.flags;
  if ((flags & unit_flags::fallback) != 0)
    write_mark("", "fallback", (flags & unit_flags::withheld) != 0 ? "withheld" : "unprocessed");
  if ((flags & unit_flags::repeated) != 0 || part.content.has_audio_shift)
    write_mark("-sync", "sync", part.content.has_audio_shift ? "shifted" : "repeated");
  return text;
}

std::string write_cue_ranges(const Segment& segment) {
  const std::vector<Cue>& current = segment.timeline.current_cues;
  const auto current_splice = std::ranges::find(current, CueKind::scte35, &Cue::kind);
  const Cue* previous_splice = current_splice == current.end() ? nullptr : &*current_splice;
  std::string text;
  for (const Cue& cue : segment.cues) {
    text += write_cue_range(segment, cue);
    if (cue.kind == CueKind::scte35)
      text += write_splice_range(segment, cue, std::exchange(previous_splice, &cue));
  }
  return text;
}

std::string write_current_cue_ranges(const Segment& segment) {
  std::string text;
  for (const Cue& cue : segment.timeline.current_cues) {
    text += write_cue_range(segment, cue);
    // A break that has not ended.
    const auto info = cue.kind == CueKind::scte35 ? parse_splice_info(cue.data) : std::nullopt;
    if (info && info->command == Command::out_of_network) text += write_splice_range(segment, cue, nullptr);
  }
  return text;
}

}  // namespace tracksplit
