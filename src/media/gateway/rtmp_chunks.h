#pragma once

#include <map>
#include <string>

#include "media/gateway/media_frame.h"

namespace tracksplit {

enum class RtmpMessageType : uint8_t {
  set_chunk_size = 1,
  abort = 2,
  acknowledgement = 3,
  user_control = 4,
  window_size = 5,
  set_peer_bandwidth = 6,
  audio = 8,
  video = 9,
  amf3_data = 15,
  amf3_command = 17,
  amf0_data = 18,
  amf0_command = 20,
  aggregate = 22,
};

struct RtmpMessage {
  RtmpMessageType type{};
  uint32_t stream_id = 0;
  uint32_t timestamp_ms = 0;
  std::string body;
};

/// Reassembles the messages of an RTMP chunk stream. It applies Set Chunk Size and Abort itself.
class RtmpChunkReader {
 public:
  /// Consumes `input` up to the end of the next complete message. An incomplete chunk header stays in
  /// `input`. Throws MediaError.
  std::optional<RtmpMessage> read_message(ByteSpan& input);
  /// Bounds the incomplete messages of all chunk streams together.
  void set_max_buffered_size(size_t size) { max_buffered_size_ = size; }

 private:
  struct ChunkStream {
    RtmpMessage message;
    uint32_t message_size = 0;
    /// The last timestamp or delta field, after extension.
    uint32_t timestamp_field = 0;
    bool is_timestamp_extended = false;
  };

  bool read_chunk_header(ByteSpan& input);
  RtmpMessage take_message(ChunkStream& stream);
  /// Returns false for a message that is not about chunking.
  bool apply_control_message(const RtmpMessage& message);

  std::map<uint32_t, ChunkStream> streams_;
  /// Null between chunks.
  ChunkStream* current_stream_ = nullptr;
  size_t missing_chunk_size_ = 0;
  size_t chunk_size_ = 128;
  size_t buffered_size_ = 0;
  size_t max_buffered_size_ = 64 * 1024;
};

/// Appends `message` in chunks of the default size.
void write_rtmp_message(std::string& output, const RtmpMessage& message);

}  // namespace tracksplit
