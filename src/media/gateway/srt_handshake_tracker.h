#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace tracksplit {

/// Finds the SRT callers that libsrt has rejected for their passphrase. It does not report them, so they show
/// only as an admitted stream id without a connection.
class SrtHandshakeTracker {
 public:
  void start_handshake(const std::string& stream_id, const std::string& channel, Instant now) {
    if (handshakes_.size() < max_handshake_count) handshakes_.insert({stream_id, {channel, now + timeout}});
  }
  void finish_handshake(const std::string& stream_id) { handshakes_.erase(stream_id); }

  std::vector<std::string> take_failed_channels(Instant now) {
    std::vector<std::string> channels;
    std::erase_if(handshakes_, [&](const auto& item) {
      if (now < item.second.deadline) return false;
      channels.push_back(item.second.channel);
      return true;
    });
    return channels;
  }

 private:
  struct Handshake {
    std::string channel;
    Instant deadline;
  };
  static constexpr size_t max_handshake_count = 256;
  /// libsrt decides on the packet that carries the stream id, so this covers no round trip.
  static constexpr Duration timeout = 1s;

  std::map<std::string, Handshake> handshakes_;
};

}  // namespace tracksplit
