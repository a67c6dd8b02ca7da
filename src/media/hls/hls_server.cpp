#include "media/hls/hls_server.h"

#include <bit>

#include "base/net/loop_thread.h"
#include "base/net/tcp_listener.h"
#include "media/hls/http_worker.h"

namespace tracksplit {
namespace {

constexpr Duration retention_check_interval = 1s;

/// A page can then read the status of a request that never reaches a worker, such as 431 for its cookies.
HlsOptions add_error_headers(HlsOptions options) {
  options.http.error_headers = make_text_response(400, "").headers;
  return options;
}

}  // namespace

struct HlsServer::Impl {
  Impl(EventLoop& loop, ViewerHandlers viewer_handlers, HlsOptions server_options)
      : edge_loop(loop),
        handlers(std::move(viewer_handlers)),
        options(add_error_headers(std::move(server_options))),
        catalog(
            packaging_loop, [this] { return connect_to_edge(packaging_loop); }, options.max_stream_count,
            std::bind_front(&Impl::notify_workers, this)),
        listener(accept_loop, accept_loop.get_poller(), options.listen_address,
                 std::bind_front(&Impl::assign_connection, this)) {
    load_cmaf_muxer();
    listener.set_transport_options(options.http.transport);
    for (size_t index = 0; index < options.thread_count; ++index) {
      workers.push_back(std::make_unique<HttpWorker>(index, options, catalog, playbacks,
                                                     std::bind_front(&Impl::post_thumbnail_request, this),
                                                     std::bind_front(&Impl::pass_browser_to_edge, this)));
      threads.emplace_back(workers.back()->get_loop(), "http");
    }
    threads.emplace_back(packaging_loop, "hls-packaging");
    threads.emplace_back(thumbnail_loop, "thumbnails");
    threads.emplace_back(accept_loop, "http-accept");
  }

  /// On the accept thread.
  void assign_connection(UniqueDescriptor socket) {
    workers[accepted_count++ % workers.size()]->post_connection(std::move(socket));
  }

  /// On a worker's thread.
  void pass_browser_to_edge(AcceptedSocket socket, Bytes response, WatchRequest request,
                            std::optional<Error> refusal) {
    edge_loop.post([this, shared = std::make_shared<AcceptedSocket>(std::move(socket)),
                    response = std::move(response), request = std::move(request),
                    refusal = std::move(refusal)] {
      std::unique_ptr<Connection> connection = edge_loop.adopt_socket(std::move(*shared));
      connection->send_encoded(response);
      handlers.on_browser(std::move(connection), request, refusal);
    });
  }

  /// On a worker's thread.
  void post_thumbnail_request(const std::string& channel, const ThumbnailCache::Handler& on_result) {
    thumbnail_loop.post([this, channel, on_result] { thumbnails.get_thumbnail(channel, on_result); });
  }

  /// On the thread of `loop`.
  std::unique_ptr<Connection> connect_to_edge(EventLoop& loop) {
    std::array<int, 2> sockets{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()),
                      "socketpair");
    edge_loop.post([this, shared = std::make_shared<UniqueDescriptor>(sockets[0])] {
      handlers.on_internal_viewer(edge_loop.adopt_socket({std::move(*shared)}));
    });
    return loop.adopt_socket({UniqueDescriptor(sockets[1])});
  }

  /// On the packaging thread.
  void notify_workers(const StreamCatalog::Entry& entry, const std::string& rendition_name) {
    for (uint64_t bits = entry.waiting_threads; bits != 0; bits &= bits - 1)
      workers[std::countr_zero(bits)]->post_stream_change(entry, rendition_name);
  }

  EventLoop& edge_loop;
  const ViewerHandlers handlers;
  const HlsOptions options;
  EventLoop packaging_loop{LoopThread::get_loop_options()};
  StreamCatalog catalog;
  PeriodicTimer retention_timer{edge_loop, retention_check_interval,
                                [this] { catalog.mark_expired_entries(handlers.is_retained); }};
  EventLoop thumbnail_loop{LoopThread::get_loop_options()};
  ThumbnailCache thumbnails{thumbnail_loop, [this] { return connect_to_edge(thumbnail_loop); }};
  PlaybackMeter playbacks;
  std::vector<std::unique_ptr<HttpWorker>> workers;
  size_t accepted_count = 0;
  EventLoop accept_loop{LoopThread::get_loop_options()};
  TcpListener listener;
  /// The threads post to each other's loops, so all stop before any loop is destroyed.
  std::list<LoopThread> threads;
};

HlsServer::HlsServer(EventLoop& edge_loop, ViewerHandlers handlers, HlsOptions options)
    : impl_(std::make_unique<Impl>(edge_loop, std::move(handlers), std::move(options))) {}

HlsServer::~HlsServer() = default;

void HlsServer::set_access_rules(AccessRules rules) { impl_->catalog.set_access_rules(std::move(rules)); }

void HlsServer::set_other_edges(std::vector<std::string> http_addresses) {
  impl_->catalog.set_other_edges(std::move(http_addresses));
}

std::vector<PlaybackActivity> HlsServer::take_playbacks() { return impl_->playbacks.take_activities(); }

std::string HlsServer::get_address() const { return impl_->listener.get_address(); }

}  // namespace tracksplit
