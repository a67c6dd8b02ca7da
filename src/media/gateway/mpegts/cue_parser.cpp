#include "media/gateway/mpegts/cue_parser.h"

#include <bitstream/mpeg/pes.h>

#include "media/gateway/big_endian.h"
#include "media/scte35/splice_info.h"

namespace tracksplit {
namespace {

constexpr size_t id3_header_size = 10;
constexpr uint8_t id3_footer_flag = 0x10;
/// Section 2.12.4 of ISO/IEC 13818-1 allows a header before the tag.
constexpr size_t metadata_cell_header_size = 5;
/// Encoders send each section several times, in case one is lost.
constexpr TransportTicks max_repetition_interval = 10s;
constexpr size_t max_recent_section_count = 8;

/// `header` starts with a whole ID3v2 header.
size_t get_tag_size(ByteSpan header) {
  size_t size = 0;
  for (const uint8_t byte : header.subspan(6, 4)) size = size << 7U | (byte & 0x7fU);
  return size + id3_header_size * ((header[5] & id3_footer_flag) != 0 ? 2 : 1);
}

}  // namespace

void CueParser::add_id3_payload(bool is_start, ByteSpan payload) {
  if (is_start) id3_packet_.clear();
  if (!is_start && id3_packet_.empty()) return;
  const ByteSpan packet = as_bytes(id3_packet_ += as_text(payload));
  if (packet.size() < PES_HEADER_SIZE_NOPTS) return;
  if (!pes_validate(packet.data()) || !pes_validate_header(packet.data())) return id3_packet_.clear();
  const size_t header_size = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(packet.data());
  if (packet.size() < header_size + metadata_cell_header_size + id3_header_size) return;
  ByteSpan tag = packet.subspan(header_size);
  if (!as_text(tag).starts_with("ID3")) tag = tag.subspan(metadata_cell_header_size);
  // KLV has the same stream type.
  if (!as_text(tag).starts_with("ID3")) return id3_packet_.clear();
  // One byte more than the limit lets the publisher report an oversized tag.
  const size_t size = std::min(get_tag_size(tag), max_cue_size + 1);
  if (tag.size() < size) return;
  const bool has_pts = pes_has_pts(packet.data()) && header_size >= PES_HEADER_SIZE_PTS;
  emit_cue(CueKind::id3, as_text(tag.first(size)),
           has_pts ? std::optional(pes_get_pts(packet.data())) : std::nullopt);
  id3_packet_.clear();
}

void CueParser::add_splice_section(std::string_view section) {
  const std::optional<SpliceInfo> info = parse_splice_info(section);
  if (!info || info->command == SpliceInfo::Command::keepalive) return;
  const int64_t now = timestamps_.get_last_value();
  const size_t repeated_count = std::erase_if(recent_sections_, [&](const auto& recent) {
    return recent.first == section && std::abs(now - recent.second) <= max_repetition_interval.count();
  });
  if (recent_sections_.size() == max_recent_section_count) recent_sections_.pop_front();
  recent_sections_.emplace_back(section, now);
  if (repeated_count == 0) emit_cue(CueKind::scte35, section, info->pts);
}

void CueParser::emit_cue(CueKind kind, std::string_view data, std::optional<uint64_t> pts) const {
  EncoderCue cue{kind, std::string(data)};
  if (pts) cue.time = floor<Duration>(TransportTicks(TimestampUnwrapper(timestamps_).unwrap(*pts)));
  if (on_cue_) on_cue_(std::move(cue));
}

}  // namespace tracksplit
