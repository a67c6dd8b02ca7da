#pragma once

#include <list>

#include "directory/service.h"
#include "hls/hls_resource.h"
#include "http/http_server.h"

namespace tracksplit {

struct HlsOptions {
  std::string listen_address = "127.0.0.1:0";
  /// Checks the bearer token or else the "token" parameter of each request; null allows everyone.
  TokenCheck check_token;
  size_t max_stream_count = 256;
  HttpServerOptions http;
};

/// Serves low-latency HLS and the player page; docs/hls.md lists the URLs. A channel is packaged from its
/// first request until nobody has asked for it for a while.
class HlsServer {
 public:
  /// Throws if the address cannot be bound or the muxer cannot be loaded.
  HlsServer(EventLoop& loop, BundleSource source, HlsOptions options);

  std::string get_address() const { return http_.get_address(); }

 private:
  struct WaitingRequest {
    HttpServer::RequestId id;
    HlsResource resource;
    Instant deadline;
  };
  struct Entry {
    std::unique_ptr<HlsStream> stream;
    std::list<WaitingRequest> waiting_requests;
    Instant start_time;
    Instant last_request_time;
  };

  void handle_request(HttpServer::RequestId id, const HttpRequest& request);
  /// Returns nothing if the request now waits.
  std::optional<HttpResponse> route_request(HttpServer::RequestId id, const HttpRequest& request);
  /// Returns null at max_stream_count.
  Entry* get_entry(const std::string& channel_name, ChannelId incarnation);
  void answer_waiting_requests(Entry& entry, const NamedRendition* changed);
  void expire_entries();

  EventLoop& loop_;
  const BundleSource source_;
  const HlsOptions options_;
  const CmafMuxer& muxer_;
  HttpServer http_;
  /// By channel name, oldest incarnation first.
  std::multimap<std::string, Entry> entries_;
  size_t waiting_request_count_ = 0;
  PeriodicTimer expiry_timer_;
};

}  // namespace tracksplit
