#pragma once

#include <memory>
#include <string>

#include "net/event_loop.h"

namespace tracksplit {

struct MediaGatewayOptions {
  /// "host:port"; empty disables the protocol, and port 0 picks a free one.
  std::string rtmp_listen_address;
  std::string srt_listen_address;
  /// The ingest to publish through. It redirects to others when it cannot serve.
  std::string ingest_address;
  uint32_t max_connection_count = 4096;
  /// Its TLS context, if any, is for the connections to ingests.
  EventLoopOptions loop;
};

/// Accepts encoders over RTMP and SRT and publishes their streams as any other client does.
/// It runs on a thread of its own, so that parsing never delays the ingest's other publishers.
class MediaGateway {
 public:
  /// Throws if an address cannot be bound.
  explicit MediaGateway(MediaGatewayOptions options);
  ~MediaGateway();

  /// Disconnects the encoders and refuses new ones. Their channels stay open for a reconnect elsewhere.
  void drain();

  std::string get_rtmp_address() const;
  std::string get_srt_address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
