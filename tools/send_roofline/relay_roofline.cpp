// Measures what it costs one thread to receive and answer messages on a few busy loopback links, with epoll
// or with io_uring. journal/tls-records.md has the results.

#include <fcntl.h>
#include <liburing.h>
#include <spdlog/fmt/fmt.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/core/check.h"
#include "base/net/poller.h"

namespace tracksplit {
namespace {

struct Link {
  UniqueDescriptor near_socket;
  UniqueDescriptor far_socket;
  std::vector<uint8_t> buffer = std::vector<uint8_t>(128 * 1024);
};

void echo_with_epoll(std::vector<Link>& links, size_t remaining_size) {
  Poller poller;
  for (Link& link : links) {
    poller.add(link.near_socket.get(), EPOLLIN, [&](uint32_t) {
      const ssize_t size = recv(link.near_socket.get(), link.buffer.data(), link.buffer.size(), 0);
      TRACKSPLIT_CHECK(send(link.near_socket.get(), link.buffer.data(), size, 0) == size);
      remaining_size -= size;
    });
  }
  while (remaining_size > 0) {
    poller.wait(25ms);
    poller.dispatch_events();
  }
}

/// One system call for each iteration submits all sends and receives, and waits.
void echo_with_io_uring(std::vector<Link>& links, size_t remaining_size) {
  io_uring ring{};
  TRACKSPLIT_CHECK(
      io_uring_queue_init(1024, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
  const auto start_receive = [&](Link& link) {
    io_uring_sqe* request = io_uring_get_sqe(&ring);
    io_uring_prep_recv(request, link.near_socket.get(), link.buffer.data(), link.buffer.size(), 0);
    request->ioprio |= IORING_RECVSEND_POLL_FIRST;
    io_uring_sqe_set_data(request, &link);
  };
  for (Link& link : links) start_receive(link);
  while (remaining_size > 0) {
    io_uring_submit_and_wait(&ring, 1);
    for (io_uring_cqe* result = nullptr; io_uring_peek_cqe(&ring, &result) == 0;
         io_uring_cqe_seen(&ring, result)) {
      TRACKSPLIT_CHECK(result->res > 0);
      Link& link = *static_cast<Link*>(io_uring_cqe_get_data(result));
      io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_send(request, link.near_socket.get(), link.buffer.data(), result->res, 0);
      request->flags |= IOSQE_CQE_SKIP_SUCCESS;
      start_receive(link);
      remaining_size -= result->res;
    }
  }
  io_uring_submit(&ring);
  io_uring_queue_exit(&ring);
}

}  // namespace
}  // namespace tracksplit

int main(int argument_count, char** arguments) {
  using namespace tracksplit;
  bool uses_io_uring = false;
  size_t link_count = 8;
  size_t message_size = 10'000;
  size_t round_count = 2000;
  CLI::App app("Measures the CPU time of receiving and answering a message");
  app.add_flag("--io-uring", uses_io_uring);
  app.add_option("--links", link_count)->check(CLI::Range(1, 256));
  app.add_option("--message-size", message_size)->check(CLI::Range(1, 32'768));
  app.add_option("--rounds", round_count);
  CLI11_PARSE(app, argument_count, arguments);

  const UniqueDescriptor listener = create_listening_socket("127.0.0.1:0");
  fcntl(listener.get(), F_SETFL, 0);
  std::vector<Link> links(link_count);
  for (Link& link : links) {
    link.near_socket = start_connect(resolve_address(get_local_address(listener.get())));
    link.far_socket = UniqueDescriptor(accept(listener.get(), nullptr, nullptr));
  }
  const std::jthread driver([&] {
    std::vector<uint8_t> message(message_size);
    for (size_t round = 0; round < round_count; ++round) {
      for (const Link& link : links) send(link.far_socket.get(), message.data(), message.size(), 0);
      std::this_thread::sleep_for(500us);
      for (const Link& link : links) recv(link.far_socket.get(), message.data(), message.size(), MSG_WAITALL);
    }
  });
  (uses_io_uring ? echo_with_io_uring : echo_with_epoll)(links, round_count * link_count * message_size);
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  fmt::print("message_us={:.2f}\n", (time.tv_sec * 1e6 + time.tv_nsec / 1e3) / (round_count * link_count));
}
