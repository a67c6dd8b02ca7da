// Measures what it costs one thread to send the same frame to many loopback sockets, by each system call that
// an edge could use. journal/edge-send-path.md has the results.

#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <spdlog/fmt/fmt.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

struct Options {
  std::string method = "send";
  std::string congestion_control = "cubic";
  size_t socket_count = 2000;
  size_t frame_size = 10'000;
  int round_count = 45;
  int reader_count = 3;
  int reader_pause_us = 0;
};

template <class Result>
Result check_result(Result result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

double get_thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

void read_sockets(const std::stop_token& stop, int epoll, int pause_us, std::atomic<size_t>& received_size) {
  std::vector<char> buffer(1 << 20);
  std::array<epoll_event, 256> events{};
  while (!stop.stop_requested()) {
    const int count = epoll_wait(epoll, events.data(), events.size(), pause_us == 0 ? 50 : 0);
    for (int index = 0; index < count; ++index) {
      received_size += std::max<ssize_t>(0, read(events[index].data.fd, buffer.data(), buffer.size()));
    }
    if (pause_us != 0 && count < std::ssize(events)) usleep(pause_us);
  }
}

/// Sends one frame to every socket by the selected method.
class Sender {
 public:
  Sender(const Options& options, std::vector<int> sockets)
      : method_(options.method), sockets_(std::move(sockets)), frame_(options.frame_size, 'x') {
    check_result(write(file_, frame_.data(), frame_.size()), "write");
    errno =
        -io_uring_queue_init(batch_size * 2, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    check_result(-errno, "io_uring_queue_init");
    const iovec buffer{frame_.data(), frame_.size()};
    errno = -io_uring_register_buffers(&ring_, &buffer, 1);
    check_result(-errno, "io_uring_register_buffers");
  }

  void send_round() {
    if (method_.starts_with("uring")) return submit_round();
    for (const int socket : sockets_) send_frame(socket);
  }

 private:
  static constexpr size_t batch_size = 256;

  void send_frame(int socket) {
    if (method_ == "send") {
      send(socket, frame_.data(), frame_.size(), MSG_DONTWAIT);
    } else if (method_ == "sendmsg") {
      std::array<iovec, 2> parts{{{frame_.data(), 100}, {frame_.data() + 100, frame_.size() - 100}}};
      const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
      sendmsg(socket, &message, MSG_DONTWAIT);
    } else if (method_ == "sendfile") {
      off_t offset = 0;
      sendfile(socket, file_, &offset, frame_.size());
    } else {
      send(socket, frame_.data(), frame_.size(), MSG_DONTWAIT | MSG_ZEROCOPY);
      msghdr notification{};
      // Fails with EAGAIN if the completion is still pending.
      std::ignore = recvmsg(socket, &notification, MSG_ERRQUEUE | MSG_DONTWAIT);
    }
  }

  void submit_round() {
    for (size_t index = 0; index < sockets_.size(); ++index) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      if (method_ == "uring_send") {
        io_uring_prep_send(entry, sockets_[index], frame_.data(), frame_.size(), MSG_DONTWAIT);
      } else {
        io_uring_prep_send_zc_fixed(entry, sockets_[index], frame_.data(), frame_.size(), MSG_DONTWAIT, 0, 0);
      }
      if ((index + 1) % batch_size != 0 && index + 1 != sockets_.size()) continue;
      io_uring_submit_and_get_events(&ring_);
      io_uring_cq_advance(&ring_, io_uring_cq_ready(&ring_));
    }
  }

  std::string method_;
  std::vector<int> sockets_;
  std::vector<char> frame_;
  int file_ = check_result(memfd_create("frame", 0), "memfd_create");
  io_uring ring_{};
};

std::vector<int> connect_sockets(const Options& options, const std::vector<int>& reader_epolls) {
  const int listener = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof address;
  const int enabled = 1;
  check_result(setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, options.congestion_control.data(),
                          options.congestion_control.size()),
               "TCP_CONGESTION");
  check_result(bind(listener, generic_address, address_size), "bind");
  check_result(listen(listener, 128), "listen");
  check_result(getsockname(listener, generic_address, &address_size), "getsockname");
  std::vector<int> sockets;
  for (size_t index = 0; index < options.socket_count; ++index) {
    const int reader = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    check_result(connect(reader, generic_address, address_size), "connect");
    sockets.push_back(check_result(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK), "accept4"));
    setsockopt(sockets.back(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    setsockopt(sockets.back(), SOL_SOCKET, SO_ZEROCOPY, &enabled, sizeof enabled);
    epoll_event event{EPOLLIN, {.fd = reader}};
    check_result(epoll_ctl(reader_epolls[index % reader_epolls.size()], EPOLL_CTL_ADD, reader, &event),
                 "epoll_ctl");
  }
  return sockets;
}

void measure_send_cost(const Options& options) {
  std::atomic<size_t> received_size = 0;
  std::vector<int> epolls;
  std::vector<std::jthread> readers;
  for (int index = 0; index < options.reader_count; ++index) {
    epolls.push_back(check_result(epoll_create1(0), "epoll_create1"));
    readers.emplace_back(read_sockets, epolls.back(), options.reader_pause_us, std::ref(received_size));
  }
  Sender sender(options, connect_sockets(options, epolls));
  constexpr int warmup_round_count = 10;
  double start_us = 0;
  for (int round = -warmup_round_count; round < options.round_count; ++round) {
    if (round == 0) start_us = get_thread_cpu_us();
    const auto next_round = std::chrono::steady_clock::now() + 33ms;
    sender.send_round();
    std::this_thread::sleep_until(next_round);
  }
  const double cost_us = (get_thread_cpu_us() - start_us) / options.round_count / options.socket_count;
  std::this_thread::sleep_for(100ms);
  const double expected_size =
      1.0 * (options.round_count + warmup_round_count) * options.socket_count * options.frame_size;
  fmt::print(
      "method={} congestion_control={} frame_size={} reader_pause_us={} us_per_send={:.2f} "
      "delivered={:.3f}\n",
      options.method, options.congestion_control, options.frame_size, options.reader_pause_us, cost_us,
      received_size / expected_size);
}

}  // namespace

int main(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures the CPU time per send of one frame to many loopback sockets");
  app.add_option("--method", options.method)
      ->check(CLI::IsMember({"send", "sendmsg", "sendfile", "zerocopy", "uring_send", "uring_send_zc"}));
  app.add_option("--congestion-control", options.congestion_control);
  app.add_option("--sockets", options.socket_count)->check(CLI::Range(1, 9000));
  app.add_option("--frame-size", options.frame_size)->check(CLI::Range(200, 1'000'000));
  app.add_option("--rounds", options.round_count)->check(CLI::Range(1, 10'000));
  app.add_option("--readers", options.reader_count)->check(CLI::Range(1, 64));
  app.add_option("--reader-pause-us", options.reader_pause_us,
                 "0 blocks in epoll_wait; otherwise readers poll");
  CLI11_PARSE(app, argument_count, arguments);
  measure_send_cost(options);
}
