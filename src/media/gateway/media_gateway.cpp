#include "media/gateway/media_gateway.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <list>
#include <thread>

#include "base/core/host_port.h"
#include "base/core/program_paths.h"
#include "base/net/tcp_listener.h"
#include "media/gateway/rtmp_connection.h"
#include "media/gateway/srt_connection.h"
#include "media/gateway/srt_handshake_tracker.h"

namespace tracksplit {
namespace {

constexpr Duration tick_interval = 100ms;
/// SRT data that the loop has not parsed yet. SRT has no backpressure, so a caller beyond it is closed.
constexpr size_t max_posted_size = 64 * 1024 * 1024;

std::optional<SrtAccess> find_srt_access(const MediaGatewayOptions& options, const std::string& stream_id) {
  try {
    return resolve_srt_access(options, stream_id);
  } catch (const MediaError& error) {
    spdlog::warn("refused SRT caller: cause={:?}", std::string_view(error.what()));
    options.on_refusal(
        "", options.compute_token_signature ? RefusalCause::invalid_token : RefusalCause::unusable_stream);
    return std::nullopt;
  }
}

}  // namespace

class MediaGateway::Impl {
 public:
  explicit Impl(MediaGatewayOptions options)
      : options_(std::move(options)),
        loop_(options_.loop),
        launcher_(loop_, loop_.get_poller(), {}),
        context_{.loop = loop_,
                 .options = options_,
                 .converters = {launcher_, get_program_directory() / converter_program_name,
                                options_.conversion_cores},
                 .update_reservation = std::bind_front(&Impl::update_reservation, this)},
        tick_timer_(loop_, tick_interval, [this] { handle_tick(); }) {
    listen_for_rtmp(rtmp_listener_, options_.rtmp_listen_address, nullptr);
    listen_for_rtmp(rtmps_listener_, options_.rtmps_listen_address, options_.rtmps_tls.get());
    if (!options_.srt_listen_address.empty()) {
      srt_server_ = start_srt_server(options_.srt_listen_address, make_srt_handlers());
    }
    for (const EncoderServerFactory& create_server : options_.server_factories)
      servers_.push_back(create_server(context_));
    thread_ = std::jthread([this] { loop_.run(); });
  }
  ~Impl() { loop_.stop(); }

  void start_drain() {
    loop_.post([this] {
      is_draining_ = true;
      for (const auto& server : servers_) server->start_drain();
      visit_connections(
          [](EncoderConnection& connection) { connection.abort_stream("this ingest is draining"); });
    });
  }

  const EncoderAddresses& get_addresses() const { return context_.addresses; }
  const ProblemLog& get_problems() const { return context_.problems; }
  std::string get_rtmps_address() const { return rtmps_listener_ ? rtmps_listener_->get_address() : ""; }
  std::string get_rtmp_address() const { return rtmp_listener_ ? rtmp_listener_->get_address() : ""; }

  std::string get_srt_address() const {
    if (srt_server_ == nullptr) return "";
    return format_host_port({split_address(options_.srt_listen_address).host, srt_server_->get_port()});
  }

 private:
  void update_reservation(const PublishRequest& request, ChannelId incarnation,
                          const ReservationHandler& on_result) {
    options_.update_reservation(request, incarnation, [this, on_result](const ReservationStatus& status) {
      loop_.post([on_result, status] { on_result(status); });
    });
  }

  SrtServer::Handlers make_srt_handlers() {
    return {
        .find_passphrase = [this](const std::string& stream_id) { return start_srt_handshake(stream_id); },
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

  /// Returns the passphrase. Runs on a thread of libsrt.
  std::optional<std::string> start_srt_handshake(const std::string& stream_id) {
    const std::optional<SrtAccess> access = find_srt_access(options_, stream_id);
    if (!access) return std::nullopt;
    loop_.post([this, stream_id, channel = access->options.channel.name] {
      srt_handshakes_.start_handshake(stream_id, channel, loop_.now());
    });
    return access->passphrase;
  }

  void report_failed_srt_handshakes() {
    const std::string_view cause = options_.compute_token_signature
                                       ? "the passphrase is not the token's signature, or the token needs a "
                                         "kid header that names its key"
                                       : "the passphrase differs from that of --srt-passphrase-file";
    for (const std::string& channel : srt_handshakes_.take_failed_channels(loop_.now())) {
      spdlog::warn("refused SRT caller: channel={:?} cause={:?}", channel, cause);
      options_.on_refusal("", RefusalCause::invalid_token);
    }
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

  void listen_for_rtmp(std::optional<TcpListener>& listener, const std::string& address,
                       const TlsContext* tls) {
    if (address.empty()) return;
    listener.emplace(loop_, loop_.get_poller(), address, [this, tls](UniqueDescriptor socket) {
      // The task runs on loop_, which stops before any other member is destroyed.
      const auto add_connection = [this](AcceptedSocket accepted) {
        if (can_accept()) rtmp_connections_.emplace_back(context_, std::move(accepted));
      };
      tls == nullptr ? add_connection({std::move(socket)})
                     : loop_.accept_tls(std::move(socket), *tls, add_connection);
    });
  }

  void accept_srt(int socket, const std::string& stream_id) {
    srt_handshakes_.finish_handshake(stream_id);
    if (!can_accept()) return srt_server_->close_socket(socket);
    srt_connections_.try_emplace(socket, context_, *srt_server_, socket)
        .first->second.handle_connect(stream_id);
  }

  void visit_connections(void (*visit)(EncoderConnection&)) {
    for (RtmpConnection& connection : rtmp_connections_) visit(connection);
    for (auto& [socket, connection] : srt_connections_) visit(connection);
  }

  void handle_tick() {
    report_failed_srt_handshakes();
    context_.problems.remove_expired_problems(loop_.now());
    visit_connections([](EncoderConnection& connection) { connection.handle_tick(); });
    std::erase_if(rtmp_connections_, [](const auto& connection) { return connection.is_finished(); });
    std::erase_if(srt_connections_, [](const auto& item) { return item.second.is_finished(); });
  }

  MediaGatewayOptions options_;
  EventLoop loop_;
  ProgramLauncher launcher_;
  GatewayContext context_;
  bool is_draining_ = false;
  std::atomic<size_t> posted_size_ = 0;
  std::optional<TcpListener> rtmp_listener_;
  std::optional<TcpListener> rtmps_listener_;
  SrtHandshakeTracker srt_handshakes_;
  std::unique_ptr<SrtServer> srt_server_;
  std::list<RtmpConnection> rtmp_connections_;
  std::map<int, SrtConnection> srt_connections_;
  std::vector<std::unique_ptr<EncoderServer>> servers_;
  PeriodicTimer tick_timer_;
  std::jthread thread_;
};

MediaGateway::MediaGateway(MediaGatewayOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}
MediaGateway::~MediaGateway() = default;

void MediaGateway::start_drain() { impl_->start_drain(); }
std::string MediaGateway::find_encoder_problem(const std::string& channel) const {
  return impl_->get_problems().find_problem(channel);
}
std::string MediaGateway::find_encoder_address(const std::string& channel) const {
  return impl_->get_addresses().find_address(channel);
}
bool MediaGateway::is_encoder_disconnected(const std::string& channel) const {
  return impl_->get_addresses().is_disconnected(channel);
}
std::string MediaGateway::get_rtmp_address() const { return impl_->get_rtmp_address(); }
std::string MediaGateway::get_rtmps_address() const { return impl_->get_rtmps_address(); }
std::string MediaGateway::get_srt_address() const { return impl_->get_srt_address(); }

}  // namespace tracksplit
