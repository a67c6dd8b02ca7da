#include "media/gateway/mpegts/audio_splitter.h"

#include "media/aac/adts.h"

namespace tracksplit {

void AudioSplitter::end_packet() {
  if (codec_ != Codec::aac) return emit_frame(buffer_.get_data().size(), 0us);
  while (buffer_.get_data().size() >= AdtsHeader::min_size) {
    if (!is_synchronized_ && !find_frame_start()) return;
    const std::optional<AdtsHeader> header = parse_adts_header(as_bytes(buffer_.get_data()));
    is_synchronized_ = header.has_value();
    if (!header) {
      next_time_.reset();
      continue;
    }
    if (header->frame_size > buffer_.get_data().size()) return;
    emit_frame(header->frame_size, header->format.get_duration(header->block_count));
  }
}

void AudioSplitter::discard_data() {
  buffer_ = {};
  next_time_.reset();
  is_synchronized_ = false;
}

// A payload may contain the sync word, so a header inside a packet counts only if another one follows it.
bool AudioSplitter::find_frame_start() {
  const ByteSpan data = as_bytes(buffer_.get_data());
  size_t offset = 0;
  bool is_found = false;
  for (; offset + AdtsHeader::min_size <= data.size(); ++offset) {
    const std::optional<AdtsHeader> header = parse_adts_header(data.subspan(offset));
    if (!header) continue;
    const size_t next_offset = offset + header->frame_size;
    const bool has_next_header = next_offset + AdtsHeader::min_size <= data.size();
    const auto next = has_next_header ? parse_adts_header(data.subspan(next_offset)) : std::nullopt;
    is_found = buffer_.is_packet_start(offset) || (next && next->format == header->format);
    if (is_found || !has_next_header) break;
  }
  buffer_.remove_prefix(offset);
  return is_found;
}

void AudioSplitter::emit_frame(size_t size, Duration duration) {
  if (size == 0) return;
  Bytes payload = Bytes::copy_from(buffer_.get_data().substr(0, size));
  if (const std::optional<PesTimes> times = buffer_.take_frame(size)) next_time_ = times->decode_time;
  if (!next_time_) return;
  on_frame_({.source = Source::audio,
             .codec = codec_,
             .decode_time = std::exchange(*next_time_, *next_time_ + duration),
             .payload = std::move(payload),
             .configuration = configuration_});
}

}  // namespace tracksplit
