#include "media/gateway/mpegts/transport_packet_splitter.h"

#include <bitstream/mpeg/ts.h>
#include <fmt/format.h>

#include <algorithm>

#include "media/gateway/big_endian.h"

namespace tracksplit {
namespace {

/// A payload may contain the sync byte, but hardly this often at intervals of one packet.
constexpr size_t acquisition_sync_count = 4;

/// Checks the first `count` sync bytes, as far as `input` holds them.
bool has_sync_bytes(ByteSpan input, size_t count) {
  for (size_t offset = 0; offset < std::min(input.size(), count * TS_SIZE); offset += TS_SIZE) {
    if (!ts_validate(&input[offset])) return false;
  }
  return true;
}

}  // namespace

void TransportPacketSplitter::add_input(ByteSpan input) {
  if (!pending_input_.empty()) input = as_bytes(pending_input_.append(as_text(input)));
  while (!input.empty()) {
    // The next sync byte exposes a packet that was joined across a lost datagram.
    if (!has_sync_bytes(input, is_synchronized_ ? 2 : acquisition_sync_count)) {
      if (std::exchange(is_synchronized_, false)) handlers_.on_sync_loss();
      if (++skipped_size_ == TS_SIZE && !has_found_packet_) {
        throw MediaError(
            fmt::format("not an MPEG transport stream: sync byte {:#04x}, expected 0x47", input[0]));
      }
      input = input.subspan(1);
      continue;
    }
    const bool is_stream_start = skipped_size_ == 0;
    if (input.size() < (is_synchronized_ || is_stream_start ? 1 : acquisition_sync_count) * TS_SIZE) break;
    is_synchronized_ = has_found_packet_ = true;
    handlers_.on_packet(input.first(TS_SIZE));
    input = input.subspan(TS_SIZE);
  }
  pending_input_ = std::string(as_text(input));
}

}  // namespace tracksplit
