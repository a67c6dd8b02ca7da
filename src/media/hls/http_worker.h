#pragma once

#include <list>

#include "media/hls/hls_options.h"
#include "media/hls/hls_resource.h"
#include "media/hls/playback_meter.h"
#include "media/hls/stream_catalog.h"
#include "media/hls/token_cache.h"
#include "media/thumbnail/thumbnail_cache.h"

namespace tracksplit {

/// One HTTP thread of an edge: its connections, their requests, and those that wait for a stream.
class HttpWorker {
 public:
  /// Receives a connection that asks for per-frame delivery, and the response that it must be sent first.
  using BrowserHandler =
      std::function<void(AcceptedSocket, Bytes response, WatchRequest, std::optional<Error> refusal)>;

  /// Runs `on_result` once, on any thread.
  using ThumbnailSource = std::function<void(const std::string& channel, ThumbnailCache::Handler on_result)>;

  HttpWorker(size_t index, const HlsOptions& options, StreamCatalog& catalog, PlaybackMeter& playbacks,
             ThumbnailSource get_thumbnail, BrowserHandler on_browser);

  EventLoop& get_loop() { return loop_; }
  /// Any thread may call these two.
  void post_connection(UniqueDescriptor socket);
  void post_stream_change(const StreamCatalog::Entry& entry, const std::string& rendition_name);

 private:
  struct WaitingRequest {
    HttpServer::RequestId id;
    HlsResource resource;
    Instant deadline;
  };
  struct WaitList {
    std::shared_ptr<StreamCatalog::Entry> entry;
    std::string channel_name;
    std::list<WaitingRequest> requests;
  };

  void handle_request(HttpServer::RequestId id, const HttpRequest& request);
  /// These return nothing if the request waits or has been handed over.
  std::optional<HttpResponse> route_request(HttpServer::RequestId id, const HttpRequest& request);
  std::optional<HttpResponse> open_web_socket(HttpServer::RequestId id, const HttpRequest& request);
  std::optional<HttpResponse> read_or_wait(HttpServer::RequestId id, const std::string& channel_name,
                                           HlsResource resource, Duration timeout);
  void request_thumbnail(HttpServer::RequestId id, const std::string& channel_name,
                         const HlsResource& resource);
  /// `fallback` replaces an error.
  std::optional<HttpResponse> read_recording(HttpServer::RequestId id, const RecordedResource& recorded,
                                             const HlsResource& resource,
                                             const std::optional<HttpResponse>& fallback = std::nullopt);
  /// Returns false if the request has to wait. After a broadcast's end, its URL leads to the replay.
  bool try_answer_request(HttpServer::RequestId id, const WaitList& list, const HlsResource& resource);
  /// Returns the refusal, or records in `resource` how the request was authorized.
  std::optional<std::string> authorize_request(HttpServer::RequestId id, const HttpRequest& request,
                                               HlsResource& resource);
  void answer_waiting_requests(WaitList& list, const std::string& rendition_name);
  void expire_requests();

  const uint64_t thread_bit_;
  const HlsOptions& options_;
  StreamCatalog& catalog_;
  PlaybackMeter& playbacks_;
  const ThumbnailSource get_thumbnail_;
  const BrowserHandler on_browser_;
  TokenCache tokens_;
  TokenCache session_tokens_;
  EventLoop loop_;
  HttpServer http_;
  std::map<const StreamCatalog::Entry*, WaitList> wait_lists_;
  size_t waiting_request_count_ = 0;
  PeriodicTimer expiry_timer_;
};

}  // namespace tracksplit
