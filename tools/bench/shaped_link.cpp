#include "bench/shaped_link.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <system_error>

#include "base/net/framed_connection.h"
#include "base/net/socket.h"

namespace tracksplit::bench {
namespace {

constexpr Duration poll_interval = 5ms;
/// A poll that is up to this late costs the link no capacity.
constexpr Duration max_burst_duration = 40ms;
constexpr int segment_size = 536;
constexpr int receive_buffer_size = 2048;

/// Both options take effect only before the handshake.
UniqueDescriptor connect_with_small_window(const SocketAddress& address) {
  UniqueDescriptor result(check_system_call(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  const auto set_option = [&](int level, int name, int value) {
    check_system_call(setsockopt(result.get(), level, name, &value, sizeof value), "setsockopt");
  };
  set_option(IPPROTO_TCP, TCP_MAXSEG, segment_size);
  set_option(SOL_SOCKET, SO_RCVBUF, receive_buffer_size);
  const int status = connect(result.get(), address.get(), address.size);
  if (errno != EINPROGRESS) check_system_call(status, "connect");
  return result;
}

class ShapedConnection final : public FramedConnection {
 public:
  ShapedConnection(ShapedLink& link, std::string address)
      : link_(link),
        address_(std::move(address)),
        last_receive_time_(link.now()),
        timer_(link.create_timer([this] { poll_socket(); })) {
    timer_->start_at(link.now());
  }

  void set_reading_paused(bool is_paused) override { is_paused_ = is_paused; }
  Instant get_last_receive_time() const override { return last_receive_time_; }

 private:
  void schedule_flush() override {}

  void close_transport() override {
    timer_->cancel();
    socket_ = {};
  }

  void poll_socket() {
    timer_->start_at(link_.now() + poll_interval);
    if (!deliver_frames() || is_paused_) return;
    std::string input;
    std::optional<std::string> failure;
    try {
      if (!socket_.is_open()) socket_ = connect_with_small_window(resolve_address(address_));
      if (const int error = send_queue(socket_.get(), output_))
        throw std::system_error(error, std::generic_category(), "send");
      if (!receive_input(input)) failure = "connection closed by the peer";
    } catch (const std::system_error& error) {
      failure = error.what();
    }
    splitter_.add_input(Bytes::copy_from(input));
    if (deliver_frames() && failure) close_and_notify(*failure);
  }

  /// Returns false at the end of the input.
  bool receive_input(std::string& input) {
    std::array<char, receive_buffer_size> buffer;
    while (const size_t max_size = std::min(link_.get_available_size(), buffer.size())) {
      const auto size = static_cast<int>(recv(socket_.get(), buffer.data(), max_size, 0));
      if (size < 0 && errno == EAGAIN) break;
      if (check_system_call(size, "receive") == 0) return false;
      link_.consume_bytes(size);
      last_receive_time_ = link_.now();
      input.append(buffer.data(), size);
    }
    return true;
  }

  ShapedLink& link_;
  const std::string address_;
  Instant last_receive_time_;
  UniqueDescriptor socket_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace

std::unique_ptr<Connection> ShapedLink::connect(const std::string& address) {
  ++connection_count_;
  return std::make_unique<ShapedConnection>(*this, address);
}

size_t ShapedLink::get_available_size() const {
  return static_cast<size_t>(get_byte_rate() * to_seconds(std::max(now() - get_idle_start(), 0us)));
}

void ShapedLink::consume_bytes(size_t size) {
  busy_end_ = get_idle_start() + std::chrono::ceil<Duration>(1.0s * size / get_byte_rate());
}

double ShapedLink::get_byte_rate() const {
  return rates_kbps_[(now() - start_time_) / step_duration_ % rates_kbps_.size()] * 1000 / 8;
}

Instant ShapedLink::get_idle_start() const { return std::max(busy_end_, now() - max_burst_duration); }

}  // namespace tracksplit::bench
