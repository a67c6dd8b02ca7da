#include <srt/access_control.h>
#include <srt/srt.h>

#include <array>
#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <stdexcept>
#include <system_error>
#include <thread>
#include <utility>

#include "media/gateway/srt_server.h"

namespace tracksplit {
namespace {

constexpr int listen_backlog = 128;
constexpr int64_t poll_timeout_ms = 50;
/// Keeps one fast sender from starving the others.
constexpr size_t max_read_size = 64 * 1024;
constexpr int max_stream_id_size = 512;
/// The receive buffer holds the stream for the latency that the caller chooses; this suffices for 50 Mbit/s
/// and 10 s. libsrt allocates the packets only as they arrive.
constexpr int receive_buffer_packet_count = 50'000;

int check_srt_call(int result) {
  if (result != SRT_ERROR) return result;
  int system_error = 0;
  srt_getlasterror(&system_error);
  if (system_error > 0)
    throw std::system_error(system_error, std::generic_category(), srt_getlasterror_str());
  throw std::runtime_error(srt_getlasterror_str());
}

/// Returns 0 for an invalid socket.
int get_option(SRTSOCKET socket, SRT_SOCKOPT option) {
  int value = 0;
  int size = sizeof value;
  srt_getsockflag(socket, option, &value, &size);
  return value;
}

/// libsrt counts its users.
struct SrtLibrary {
  SrtLibrary() {
    check_srt_call(srt_startup());
    srt_setloglevel(LOG_CRIT);
  }
  SrtLibrary(const SrtLibrary&) = delete;
  SrtLibrary& operator=(const SrtLibrary&) = delete;
  ~SrtLibrary() { srt_cleanup(); }
};

class LibsrtServer final : public SrtServer {
 public:
  LibsrtServer(const sockaddr* address, socklen_t address_size, Handlers handlers)
      : handlers_(std::move(handlers)),
        listener_(check_srt_call(srt_create_socket())),
        poller_(check_srt_call(srt_epoll_create())) {
    // Accepted sockets inherit the options.
    const bool is_enabled = false;
    for (const SRT_SOCKOPT option : {SRTO_RCVSYN, SRTO_REUSEADDR}) {
      check_srt_call(srt_setsockflag(listener_, option, &is_enabled, sizeof is_enabled));
    }
    // The flow control window limits the buffer, so it comes first.
    for (const auto& [option, value] : {std::pair{SRTO_FC, receive_buffer_packet_count},
                                        {SRTO_RCVBUF, receive_buffer_packet_count * SRT_LIVE_MAX_PLSIZE}}) {
      check_srt_call(srt_setsockflag(listener_, option, &value, sizeof value));
    }
    // From version 1.5.2 on, libsrt refuses to bind the IPv6 wildcard unless this option is set.
    if (address->sa_family == AF_INET6) {
      const int is_ipv6_only = 0;
      check_srt_call(srt_setsockflag(listener_, SRTO_IPV6ONLY, &is_ipv6_only, sizeof is_ipv6_only));
    }
    check_srt_call(srt_bind(listener_, address, static_cast<int>(address_size)));
    check_srt_call(srt_listen_callback(listener_, &check_caller, this));
    check_srt_call(srt_listen(listener_, listen_backlog));
    watch_socket(listener_);
    thread_ = std::jthread([this](const std::stop_token& stop) { poll_sockets(stop); });
  }

  ~LibsrtServer() override {
    thread_ = {};
    srt_close(listener_);
    for (const SRTSOCKET socket : sockets_) srt_close(socket);
    srt_epoll_release(poller_);
  }

  uint16_t get_port() const override {
    // The port has the same offset in both address families.
    sockaddr_in6 address{};
    int size = sizeof address;
    check_srt_call(srt_getsockname(listener_, reinterpret_cast<sockaddr*>(&address), &size));
    return ntohs(address.sin6_port);
  }

  bool get_peer_name(int socket, sockaddr_storage& address) const override {
    int size = sizeof address;
    return srt_getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0;
  }

  void close_socket(int socket) override {
    const std::lock_guard lock(mutex_);
    close_requests_.insert(socket);
  }

 private:
  using Clock = std::chrono::steady_clock;

  static int check_caller(void* server, SRTSOCKET socket, int, const sockaddr*, const char* stream_id) {
    const std::optional<std::string> passphrase =
        static_cast<LibsrtServer*>(server)->handlers_.find_passphrase(stream_id == nullptr ? "" : stream_id);
    // libsrt then rejects a caller with another passphrase or none, as SRTO_ENFORCEDENCRYPTION is the
    // default.
    if (passphrase && (passphrase->empty() || srt_setsockflag(socket, SRTO_PASSPHRASE, passphrase->data(),
                                                              static_cast<int>(passphrase->size())) == 0)) {
      return 0;
    }
    srt_setrejectreason(socket, SRT_REJX_BAD_REQUEST);
    return -1;
  }

  void watch_socket(SRTSOCKET socket) const {
    const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
    srt_epoll_add_usock(poller_, socket, &events);
  }

  void poll_sockets(const std::stop_token& stop) {
    std::array<SRT_EPOLL_EVENT, 256> events{};
    const int capacity = static_cast<int>(events.size());
    while (!stop.stop_requested()) {
      const int count =
          std::min(srt_epoll_uwait(poller_, events.data(), capacity, poll_timeout_ms), capacity);
      for (int index = 0; index < count; ++index) {
        events[index].fd == listener_ ? accept_caller() : read_socket(events[index].fd);
      }
      for (auto next = drain_deadlines_.begin(); next != drain_deadlines_.end();)
        read_socket((next++)->first);
      for (const SRTSOCKET socket : take_close_requests()) remove_socket(socket);
    }
  }

  std::set<SRTSOCKET> take_close_requests() {
    const std::lock_guard lock(mutex_);
    return std::exchange(close_requests_, {});
  }

  void accept_caller() {
    const SRTSOCKET socket = srt_accept(listener_, nullptr, nullptr);
    if (socket == SRT_INVALID_SOCK) return;
    std::array<char, max_stream_id_size + 1> stream_id{};
    int size = max_stream_id_size + 1;
    srt_getsockflag(socket, SRTO_STREAMID, stream_id.data(), &size);
    sockets_.insert(socket);
    handlers_.on_connect(socket, stream_id.data());
    watch_socket(socket);
  }

  void read_socket(SRTSOCKET socket) {
    const Clock::time_point start_time = Clock::now();
    std::string data;
    std::array<char, SRT_LIVE_MAX_PLSIZE> message;
    bool is_open = true;
    while (data.size() < max_read_size) {
      const int size = srt_recvmsg(socket, message.data(), message.size());
      if (size <= 0) {
        const int error = size == SRT_ERROR ? srt_getlasterror(nullptr) : SRT_SUCCESS;
        is_open = error == SRT_EASYNCRCV || (error == SRT_ECONNLOST && keep_draining(socket, start_time));
        break;
      }
      data.append(message.data(), size);
    }
    if (!data.empty() && !handlers_.on_data(socket, std::move(data))) is_open = false;
    if (!is_open) remove_socket(socket);
  }

  /// libsrt reports a caller's close at once, but releases its last packets only after the latency.
  bool keep_draining(SRTSOCKET socket, Clock::time_point read_time) {
    if (get_option(socket, SRTO_RCVDATA) == 0) return false;
    // A closed socket is always ready, so poll_sockets() reads it without an event.
    srt_epoll_remove_usock(poller_, socket);
    // A lost packet would block the later ones forever.
    const std::chrono::milliseconds timeout(2 * get_option(socket, SRTO_RCVLATENCY));
    return read_time < drain_deadlines_.try_emplace(socket, read_time + timeout).first->second;
  }

  void remove_socket(SRTSOCKET socket) {
    if (sockets_.erase(socket) == 0) return;
    drain_deadlines_.erase(socket);
    srt_epoll_remove_usock(poller_, socket);
    srt_close(socket);
    handlers_.on_close(socket);
  }

  Handlers handlers_;
  SrtLibrary library_;
  SRTSOCKET listener_;
  int poller_;
  std::set<SRTSOCKET> sockets_;
  /// Of the sockets that their callers have closed.
  std::map<SRTSOCKET, Clock::time_point> drain_deadlines_;
  std::mutex mutex_;
  std::set<SRTSOCKET> close_requests_;
  std::jthread thread_;
};

}  // namespace

void tracksplit_create_srt_server(const sockaddr* address, socklen_t address_size,
                                  SrtServer::Handlers handlers, std::unique_ptr<SrtServer>& server) {
  server = std::make_unique<LibsrtServer>(address, address_size, std::move(handlers));
}

}  // namespace tracksplit
