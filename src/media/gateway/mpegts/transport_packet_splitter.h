#pragma once

#include <string>

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// Finds the packets of an MPEG transport stream in datagrams that need not be aligned to them, and of which
/// any may be lost.
class TransportPacketSplitter {
 public:
  struct Handlers {
    std::function<void(ByteSpan packet)> on_packet;
    /// Bytes are missing before the next packet.
    std::function<void()> on_sync_loss;
  };

  explicit TransportPacketSplitter(Handlers handlers) : handlers_(std::move(handlers)) {}

  /// Throws MediaError if no packet starts within the first 188 bytes of the stream.
  void add_input(ByteSpan input);
  bool has_partial_packet() const { return !pending_input_.empty(); }

 private:
  Handlers handlers_;
  std::string pending_input_;
  bool is_synchronized_ = false;
  bool has_found_packet_ = false;
  size_t skipped_size_ = 0;
};

}  // namespace tracksplit
