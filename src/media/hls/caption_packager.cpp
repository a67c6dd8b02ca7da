#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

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
  std::unique_ptr<Packager> clone() const override { return std::make_unique<CaptionPackager>(*this); }

  PackagedPart package_part(const PartInput& input) override {
    std::string cues;
    uint8_t flags = 0;
    Duration time = input.span.start;
    const auto write_cue_until = [&](Duration end) {
      if (const Duration cue_end = std::min(end, expiry_time_); cue_end - time >= 1ms) {
        cues += fmt::format("{} --> {}\n{}\n\n", format_cue_time(time), format_cue_time(cue_end),
                            fmt::join(std::views::transform(captions_, &Caption::text), "\n"));
      }
      time = end;
    };
    for (const Bundle& bundle : input.bundles) {
      for (const OutputUnit& caption : bundle.audio.captions) {
        flags |=
            caption.unit.flags & (unit_flags::untranslated | unit_flags::fallback | unit_flags::withheld);
        if (!has_caption_text(caption.unit)) continue;
        // A late caption starts with the part that carries it.
        write_cue_until(std::min(std::max(to_media_time(caption.unit.timestamp), time), input.span.end));
        add_caption(caption.unit, get_media_span(bundle).value_or(input.span).start);
      }
    }
    write_cue_until(input.span.end);
    return {.data = Bytes::copy_from(cues), .flags = flags};
  }

 private:
  struct Caption {
    std::string text;
    /// The later of its timestamp and the start of its bundle.
    Duration arrival_time;
  };

  /// Late captions in one part all start with it, so those that `unit` could hide stay as lines of its cue.
  /// The rule ignores the actual parts, whose boundaries differ between edges before their first segment.
  /// A blank caption ends the cue.
  void add_caption(const Unit& unit, Duration bundle_start) {
    if (unit.payload.as_text().find_first_not_of(' ') == std::string_view::npos) {
      captions_.clear();
      expiry_time_ = {};
      return;
    }
    const Duration time = to_media_time(unit.timestamp);
    Caption added{escape_cue_text(unit.payload.as_text()), std::max(time, bundle_start)};
    std::erase_if(captions_, [&](const Caption& earlier) {
      return time >= earlier.arrival_time + 1ms ||
             added.arrival_time >= earlier.arrival_time + max_part_duration ||
             added.text.starts_with(earlier.text);
    });
    expiry_time_ = added.arrival_time + cue_duration;
    captions_.push_back(std::move(added));
  }

  /// The lines of the current cue.
  std::vector<Caption> captions_;
  Duration expiry_time_{};
};

}  // namespace

std::unique_ptr<Packager> make_caption_packager() { return std::make_unique<CaptionPackager>(); }

}  // namespace tracksplit
