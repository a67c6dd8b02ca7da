#pragma once

#include <deque>

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Extracts the cues of a transport stream's ID3 and SCTE-35 streams. It drops damaged ones.
class CueParser {
 public:
  /// `timestamps` follows the media's, and must outlive this object. `on_cue` may be null.
  CueParser(const TimestampUnwrapper& timestamps, EncoderCueHandler on_cue)
      : timestamps_(timestamps), on_cue_(std::move(on_cue)) {}

  /// Takes the payload of a transport packet.
  void add_id3_payload(bool is_start, ByteSpan payload);
  void discard_id3_packet() { id3_packet_.clear(); }
  void add_splice_section(std::string_view section);

 private:
  void emit_cue(CueKind kind, std::string_view data, std::optional<uint64_t> pts) const;

  const TimestampUnwrapper& timestamps_;
  EncoderCueHandler on_cue_;
  /// The incomplete PES packet.
  std::string id3_packet_;
  /// The latest sections, each with the media's time at its last arrival.
  std::deque<std::pair<std::string, int64_t>> recent_sections_;
};

}  // namespace tracksplit
