#include "media/gateway/rtmp_chunks.h"

#include "base/core/identifiers.h"
#include "media/gateway/big_endian.h"

namespace tracksplit {
namespace {

constexpr size_t default_chunk_size = 128;
constexpr size_t max_chunk_stream_count = 64;
constexpr uint32_t extended_timestamp_marker = 0xffffff;
constexpr size_t extended_timestamp_size = 4;
/// By chunk format: full header, no stream id, timestamp delta only, nothing.
constexpr std::array<size_t, 4> message_header_sizes{11, 7, 3, 0};
constexpr uint8_t continuation_format = 3;
constexpr uint8_t control_chunk_stream_id = 2;
constexpr uint8_t command_chunk_stream_id = 3;

}  // namespace

std::optional<RtmpMessage> RtmpChunkReader::read_message(ByteSpan& input) {
  while (current_stream_ != nullptr || read_chunk_header(input)) {
    const size_t size = std::min(missing_chunk_size_, input.size());
    buffered_size_ += size;
    if (buffered_size_ > max_buffered_size_) {
      throw MediaError(fmt::format("incomplete RTMP messages exceed {} bytes", max_buffered_size_));
    }
    current_stream_->message.body.append(as_text(input.first(size)));
    input = input.subspan(size);
    missing_chunk_size_ -= size;
    if (missing_chunk_size_ != 0) break;
    ChunkStream& stream = *std::exchange(current_stream_, nullptr);
    if (stream.message.body.size() < stream.message_size) continue;
    RtmpMessage message = take_message(stream);
    if (!apply_control_message(message)) return message;
  }
  return std::nullopt;
}

bool RtmpChunkReader::read_chunk_header(ByteSpan& input) {
  if (input.empty()) return false;
  const uint8_t format = input[0] >> 6;
  uint32_t id = input[0] & 0x3f;
  const size_t id_size = id < 2 ? id + 2 : 1;
  if (input.size() < id_size + message_header_sizes[format]) return false;
  if (id_size > 1) id = 64 + input[1] + (id_size == 3 ? input[2] << 8 : 0);
  if (!streams_.contains(id) && streams_.size() == max_chunk_stream_count) {
    throw MediaError(fmt::format("more than {} RTMP chunk streams", max_chunk_stream_count));
  }
  ChunkStream& stream = streams_[id];
  const bool is_message_start = stream.message.body.empty();
  if (!is_message_start && format != continuation_format) {
    throw MediaError(fmt::format("RTMP chunk stream {} starts a message inside another", id));
  }

  // Until the header is known to be complete, only assignments that can be repeated are made.
  BigEndianReader reader(input.subspan(id_size), "RTMP chunk header");
  if (format <= 2) {
    stream.timestamp_field = reader.read_integer(3);
    stream.is_timestamp_extended = stream.timestamp_field == extended_timestamp_marker;
  }
  if (format <= 1) {
    stream.message_size = reader.read_integer(3);
    stream.message.type = static_cast<RtmpMessageType>(reader.read_integer(1));
  }
  if (format == 0) stream.message.stream_id = __builtin_bswap32(reader.read_integer(4));
  if (stream.is_timestamp_extended) {
    if (reader.get_remaining_bytes().size() < extended_timestamp_size) return false;
    // Encoders disagree on whether the later chunks of a message repeat the extended timestamp.
    const uint32_t value = BigEndianReader(reader).read_integer(extended_timestamp_size);
    if (is_message_start || value == stream.timestamp_field) {
      stream.timestamp_field = reader.read_integer(extended_timestamp_size);
    }
  }
  if (stream.message_size > max_buffered_size_) {
    throw MediaError(
        fmt::format("RTMP message of {} bytes exceeds {}", stream.message_size, max_buffered_size_));
  }

  input = reader.get_remaining_bytes();
  if (is_message_start) {
    stream.message.timestamp_ms = stream.timestamp_field + (format == 0 ? 0 : stream.message.timestamp_ms);
  }
  current_stream_ = &stream;
  missing_chunk_size_ = std::min(chunk_size_, stream.message_size - stream.message.body.size());
  return true;
}

RtmpMessage RtmpChunkReader::take_message(ChunkStream& stream) {
  RtmpMessage& message = stream.message;
  buffered_size_ -= message.body.size();
  return {message.type, message.stream_id, message.timestamp_ms, std::exchange(message.body, {})};
}

bool RtmpChunkReader::apply_control_message(const RtmpMessage& message) {
  if (message.type != RtmpMessageType::set_chunk_size && message.type != RtmpMessageType::abort) return false;
  const uint32_t value = BigEndianReader(as_bytes(message.body), "RTMP control message").read_integer(4);
  if (message.type == RtmpMessageType::abort) {
    if (const auto found = streams_.find(value); found != streams_.end()) take_message(found->second);
    return true;
  }
  if (value == 0) throw MediaError("RTMP chunk size is 0");
  chunk_size_ = value;
  return true;
}

void write_rtmp_message(std::string& output, const RtmpMessage& message) {
  const uint8_t id =
      message.type <= RtmpMessageType::set_peer_bandwidth ? control_chunk_stream_id : command_chunk_stream_id;
  append_big_endian(output, id, 1);
  append_big_endian(output, std::min(message.timestamp_ms, extended_timestamp_marker), 3);
  append_big_endian(output, message.body.size(), 3);
  append_big_endian(output, to_integer(message.type), 1);
  append_big_endian(output, __builtin_bswap32(message.stream_id), 4);
  size_t offset = 0;
  do {
    if (offset != 0) append_big_endian(output, continuation_format << 6 | id, 1);
    if (message.timestamp_ms >= extended_timestamp_marker) {
      append_big_endian(output, message.timestamp_ms, extended_timestamp_size);
    }
    output.append(message.body, offset, default_chunk_size);
    offset += default_chunk_size;
  } while (offset < message.body.size());
}

}  // namespace tracksplit
