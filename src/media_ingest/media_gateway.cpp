#include "media_ingest/media_gateway.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <list>
#include <thread>

#include "media_ingest/rtmp_connection.h"
#include "media_ingest/srt_connection.h"
#include "media_ingest/stream_name.h"
#include "net/tcp_listener.h"

namespace tracksplit {
namespace {

constexpr Duration tick_interval = 100ms;
/// SRT data that the loop has not parsed yet. SRT has no backpressure, so a caller beyond it is closed.
constexpr size_t max_posted_size = 64 * 1024 * 1024;

bool is_valid_stream_id(const std::string& stream_id) {
  try {
    parse_stream_name(stream_id);
    return true;
  } catch (const MediaError& error) {
    spdlog::warn("refused SRT caller: cause={:?}", std::string_view(error.what()));
    return false;
  }
}

}  // namespace

class MediaGateway::Impl {
 public:
  explicit Impl(MediaGatewayOptions options)
      : options_(std::move(options)),
        loop_(options_.loop),
        tick_timer_(loop_, tick_interval, [this] { handle_tick(); }) {
    if (!options_.rtmp_listen_address.empty()) {
      rtmp_listener_.emplace(loop_, loop_.get_poller(), options_.rtmp_listen_address,
                             [this](UniqueDescriptor socket) { accept_rtmp(std::move(socket)); });
    }
    if (!options_.srt_listen_address.empty()) {
      srt_server_ = start_srt_server(options_.srt_listen_address, make_srt_handlers());
    }
    thread_ = std::jthread([this] { loop_.run(); });
  }
  ~Impl() { loop_.stop(); }

  void drain() {
    loop_.post([this] {
      is_draining_ = true;
      visit_connections([](EncoderConnection& connection) { connection.refuse("this ingest is draining"); });
    });
  }

  std::string get_rtmp_address() const { return rtmp_listener_ ? rtmp_listener_->get_address() : ""; }

  std::string get_srt_address() const {
    if (srt_server_ == nullptr) return "";
    const std::string& address = options_.srt_listen_address;
    return fmt::format("{}:{}", address.substr(0, address.rfind(':')), srt_server_->get_port());
  }

 private:
  SrtServer::Handlers make_srt_handlers() {
    return {
        .is_acceptable = is_valid_stream_id,
        .on_connect =
            [this](int socket, std::string stream_id) {
              loop_.post([this, socket, stream_id = std::move(stream_id)] { accept_srt(socket, stream_id); });
            },
        .on_data = [this](int socket, std::string data) { return post_srt_data(socket, std::move(data)); },
        .on_close =
            [this](int socket) {
              loop_.post([this, socket] {
                if (SrtConnection* connection = find_srt_connection(socket)) connection->handle_close();
              });
            }};
  }

  bool post_srt_data(int socket, std::string data) {
    if (posted_size_ > max_posted_size) return false;
    posted_size_ += data.size();
    loop_.post([this, socket, data = std::move(data)] {
      posted_size_ -= data.size();
      if (SrtConnection* connection = find_srt_connection(socket)) connection->handle_data(data);
    });
    return true;
  }

  SrtConnection* find_srt_connection(int socket) {
    const auto found = srt_connections_.find(socket);
    return found == srt_connections_.end() ? nullptr : &found->second;
  }

  bool can_accept() const {
    if (is_draining_) return false;
    if (rtmp_connections_.size() + srt_connections_.size() < options_.max_connection_count) return true;
    spdlog::warn("refused encoder: at max_connection_count={}", options_.max_connection_count);
    return false;
  }

  void accept_rtmp(UniqueDescriptor socket) {
    if (!can_accept()) return;
    rtmp_connections_.emplace_back(loop_, loop_.get_poller(), std::move(socket), options_.ingest_address);
  }

  void accept_srt(int socket, const std::string& stream_id) {
    if (!can_accept()) return srt_server_->close_socket(socket);
    srt_connections_.try_emplace(socket, loop_, *srt_server_, socket, options_.ingest_address)
        .first->second.handle_connect(stream_id);
  }

  void visit_connections(void (*visit)(EncoderConnection&)) {
    for (RtmpConnection& connection : rtmp_connections_) visit(connection);
    for (auto& [socket, connection] : srt_connections_) visit(connection);
  }

  void handle_tick() {
    visit_connections([](EncoderConnection& connection) { connection.handle_tick(); });
    std::erase_if(rtmp_connections_, [](const auto& connection) { return connection.is_finished(); });
    std::erase_if(srt_connections_, [](const auto& item) { return item.second.is_finished(); });
  }

  MediaGatewayOptions options_;
  EventLoop loop_;
  bool is_draining_ = false;
  std::atomic<size_t> posted_size_ = 0;
  std::optional<TcpListener> rtmp_listener_;
  std::unique_ptr<SrtServer> srt_server_;
  std::list<RtmpConnection> rtmp_connections_;
  std::map<int, SrtConnection> srt_connections_;
  PeriodicTimer tick_timer_;
  std::jthread thread_;
};

MediaGateway::MediaGateway(MediaGatewayOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}
MediaGateway::~MediaGateway() = default;

void MediaGateway::drain() { impl_->drain(); }
std::string MediaGateway::get_rtmp_address() const { return impl_->get_rtmp_address(); }
std::string MediaGateway::get_srt_address() const { return impl_->get_srt_address(); }

}  // namespace tracksplit
