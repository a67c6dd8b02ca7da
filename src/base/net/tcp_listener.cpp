#include "base/net/tcp_listener.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

namespace tracksplit {
namespace {

constexpr int max_accepts_per_iteration = 128;
constexpr Duration overload_pause = 20ms;

UniqueDescriptor open_spare_descriptor() { return UniqueDescriptor(eventfd(0, EFD_CLOEXEC)); }

UniqueDescriptor accept_socket(const UniqueDescriptor& listener) {
  return UniqueDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

}  // namespace

TcpListener::TcpListener(Runtime& runtime, Poller& poller, const std::string& address,
                         SocketHandler on_accept)
    : runtime_(runtime),
      poller_(poller),
      socket_(create_listening_socket(address)),
      spare_descriptor_(open_spare_descriptor()),
      on_accept_(std::make_shared<SocketHandler>(std::move(on_accept))),
      resume_timer_(runtime.create_timer([this] { poller_.set_events(socket_.get(), EPOLLIN); })) {
  poller_.add(socket_.get(), EPOLLIN, [this](uint32_t) { accept_connections(); });
}

TcpListener::~TcpListener() { poller_.remove(socket_.get()); }

void TcpListener::accept_connections() {
  const std::shared_ptr<SocketHandler> on_accept = on_accept_;
  for (int count = 0; count < max_accepts_per_iteration && on_accept.use_count() > 1; ++count) {
    UniqueDescriptor socket = accept_socket(socket_);
    if (!socket.is_open()) {
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM)
        refuse_connections(errno);
      return;
    }
    (*on_accept)(std::move(socket));
  }
}

void TcpListener::refuse_connections(int error) {
  spare_descriptor_ = {};
  for (int count = 0; count < max_accepts_per_iteration; ++count) {
    if (!accept_socket(socket_).is_open()) break;
  }
  spare_descriptor_ = open_spare_descriptor();
  poller_.set_events(socket_.get(), 0);
  resume_timer_->start_at(runtime_.now() + overload_pause);
  if (runtime_.now() < next_warning_time_) return;
  next_warning_time_ = runtime_.now() + 10s;
  spdlog::warn("refusing connections: address={} reason='{}'", get_address(),
               std::generic_category().message(error));
}

}  // namespace tracksplit
