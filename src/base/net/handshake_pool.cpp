#include "base/net/handshake_pool.h"

#include <map>

#include "base/core/timing.h"
#include "base/net/loop_thread.h"
#include "base/net/poller.h"

namespace tracksplit {
namespace {

constexpr Duration handshake_timeout = default_timing.close_timeout;
/// For all threads together, so that silent connections cannot use up the descriptors.
constexpr size_t max_handshake_count = 8192;

}  // namespace

class HandshakePool::Worker {
 public:
  explicit Worker(size_t max_count) : max_count_(max_count) {}

  /// The only method for other threads.
  void post_handshake(UniqueDescriptor socket, const TlsContext& tls, Handler on_established) {
    auto handshake = std::make_shared<Handshake>(Handshake{{std::move(socket)}, std::move(on_established)});
    loop_.post(
        [this, &tls, handshake = std::move(handshake)] { start_handshake(std::move(*handshake), tls); });
  }

 private:
  struct Handshake {
    AcceptedSocket connection;
    Handler on_established;
    std::unique_ptr<Timer> timer;
  };

  void start_handshake(Handshake handshake, const TlsContext& tls) {
    if (handshakes_.size() >= max_count_) return;
    const int socket = handshake.connection.socket.get();
    handshake.connection.tls = std::make_unique<TlsSession>(tls, "");
    handshake.timer = loop_.create_timer([this, socket] { take_handshake(socket); });
    handshake.timer->start_at(loop_.now() + handshake_timeout);
    handshakes_.emplace(socket, std::move(handshake));
    loop_.get_poller().add(socket, EPOLLIN, [this, socket](uint32_t) { advance_handshake(socket); });
  }

  Handshake take_handshake(int socket) {
    loop_.get_poller().remove(socket);
    return std::move(handshakes_.extract(socket).mapped());
  }

  void advance_handshake(int socket) {
    TlsSession& tls = *handshakes_.at(socket).connection.tls;
    std::string input;
    const bool is_open = receive_plaintext(socket, &tls, input);
    // After a failure, this sends the alert.
    if (send_queue(socket, tls.get_output()) != 0 || !is_open) {
      take_handshake(socket);
    } else if (!tls.is_established()) {
      loop_.get_poller().set_events(socket, EPOLLIN | (tls.get_output().empty() ? 0U : EPOLLOUT));
    } else {
      Handshake handshake = take_handshake(socket);
      handshake.connection.input = Bytes::copy_from(input);
      handshake.on_established(std::move(handshake.connection));
    }
  }

  const size_t max_count_;
  EventLoop loop_{LoopThread::get_loop_options()};
  std::map<int, Handshake> handshakes_;
  LoopThread thread_{loop_, "handshake"};
};

HandshakePool::HandshakePool(size_t thread_count) {
  while (workers_.size() < thread_count)
    workers_.push_back(std::make_unique<Worker>(max_handshake_count / thread_count));
}

HandshakePool::~HandshakePool() = default;

void HandshakePool::start_handshake(UniqueDescriptor socket, const TlsContext& tls, Handler on_established) {
  workers_[handshake_count_++ % workers_.size()]->post_handshake(std::move(socket), tls,
                                                                 std::move(on_established));
}

}  // namespace tracksplit
