#pragma once

// The short ASCII form in which a custom stage that works on encoded units exchanges text with the bundled
// ones (docs/integrating/custom-stages.md). Among themselves, those use sentence_stream.h.

#include <optional>
#include <span>
#include <string>

#include "base/core/bytes.h"

namespace tracksplit {

/// The text of an utterance so far.
struct Transcript {
  /// Printable ASCII.
  std::string text;
  /// The utterance has ended.
  bool is_final = false;

  bool operator==(const Transcript&) const = default;
};

/// Returns the last words of `text` that fit `max_size` bytes.
std::string get_last_words(const std::string& text, size_t max_size);

/// Returns the ADTS frame `packet` with the last 250 bytes of `transcript`, or nothing if `packet` is invalid
/// or the result would be too large.
std::optional<Bytes> embed_transcript(std::span<const uint8_t> packet, const Transcript& transcript);
/// Returns nothing if `packet` has no transcript.
std::optional<Transcript> extract_transcript(std::span<const uint8_t> packet);

}  // namespace tracksplit
