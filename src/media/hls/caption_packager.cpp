#include <fmt/format.h>

#include <algorithm>

#include "media/cmaf/samples.h"
#include "media/hls/packager.h"

namespace tracksplit {
namespace {

constexpr Duration cue_duration = 3s;
constexpr size_t max_cue_size = 1024;

std::string format_cue_time(Duration time) {
  return fmt::format("{:02}:{:02}:{:02}.{:03}", time / 1h, time / 1min % 60, time / 1s % 60,
                     time / 1ms % 1000);
}

/// Keeps the text from forming markup, a timing line or the end of the cue.
std::string escape_cue_text(std::string_view text) {
  std::string result;
  for (const char character : text.substr(0, max_cue_size)) {
    switch (character) {
      case '&':
        result += "&amp;";
        break;
      case '<':
        result += "&lt;";
        break;
      case '>':
        result += "&gt;";
        break;
      default:
        result += static_cast<unsigned char>(character) < ' ' ? ' ' : character;
    }
  }
  return result;
}

/// Each part repeats the current cue for its own span, because a cue's end is not known when it starts.
class CaptionPackager final : public Packager {
 public:
  PackagedPart package_part(const PartInput& input) override {
    std::string cues;
    uint8_t flags = 0;
    Duration time = input.span.start;
    const auto write_cue_until = [&](Duration end) {
      if (const Duration cue_end = std::min(end, expiry_time_); cue_end - time >= 1ms) {
        cues += fmt::format("{} --> {}\n{}\n\n", format_cue_time(time), format_cue_time(cue_end), text_);
      }
      time = end;
    };
    for (const Bundle& bundle : input.bundles) {
      for (const OutputUnit& caption : bundle.audio.captions) {
        flags |= caption.unit.flags & unit_flags::untranslated;
        if (!has_caption_text(caption.unit)) continue;
        // A late caption starts with the part that carries it.
        write_cue_until(std::min(std::max(to_media_time(caption.unit.timestamp), time), input.span.end));
        text_ = escape_cue_text(caption.unit.payload.as_text());
        const MediaSpan bundle_span = get_media_span(bundle).value_or(input.span);
        expiry_time_ = std::max(to_media_time(caption.unit.timestamp), bundle_span.start) + cue_duration;
      }
    }
    write_cue_until(input.span.end);
    return {.data = Bytes::copy_from(cues), .flags = flags};
  }

 private:
  std::string text_;
  Duration expiry_time_{};
};

}  // namespace

std::unique_ptr<Packager> make_caption_packager() { return std::make_unique<CaptionPackager>(); }

}  // namespace tracksplit
