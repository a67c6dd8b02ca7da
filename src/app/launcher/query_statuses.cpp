#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "app/launcher/cluster.h"
#include "base/net/frame_splitter.h"
#include "base/net/socket.h"
#include "base/net/tls.h"

namespace tracksplit {
namespace {

/// One request and its reply. It uses a plain socket because it must choose its source address.
class BlockingQuery {
 public:
  BlockingQuery(const NodeInfo& node, const std::string& channel)
      : socket_(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")) {
    write_frame(request_, StatusRequest{.channel = channel});
    if (node.tls) tls_ = std::make_unique<TlsSession>(*node.tls, node.peer_address);
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(status_query_source_host)}};
    const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
    const int enabled = 1;
    setsockopt(socket_.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof(enabled));
    check_system_call(bind(socket_.get(), generic_address, sizeof(address)), "bind");
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    address.sin_port = htons(node.get_peer_port());
    if (connect(socket_.get(), generic_address, sizeof(address)) != 0 && errno != EINPROGRESS) socket_ = {};
  }

  /// The descriptor is negative once the query has finished.
  pollfd get_poll_entry() {
    return {socket_.get(), static_cast<short>(get_output().empty() ? POLLIN : POLLOUT)};
  }

  void advance_query(nlohmann::json& status) {
    if (!get_output().empty()) {
      if (send_queue(socket_.get(), get_output()) != 0) socket_ = {};
      return;
    }
    Bytes input = Bytes::allocate(64 * 1024);
    const ssize_t size = recv(socket_.get(), input.get_writable_data(), input.size(), 0);
    if (size <= 0) {
      socket_ = {};
      return;
    }
    input = input.slice(0, size);
    splitter_.add_input(tls_ ? decrypt(input) : input);
    while (const std::optional<Frame> frame = splitter_.take_frame(max_frame_body_size)) {
      dispatch_frame<StatusReply>(*frame, [&](const StatusReply& reply) {
        status = nlohmann::json::parse(reply.json);
        socket_ = {};
      });
    }
  }

 private:
  ByteQueue& get_output() { return tls_ ? tls_->get_output() : request_; }

  Bytes decrypt(const Bytes& ciphertext) {
    Bytes plaintext = Bytes::allocate(ciphertext.size() + TlsSession::max_record_size);
    const size_t size = tls_->decrypt(ciphertext, {plaintext.get_writable_data(), plaintext.size()});
    tls_->encrypt(request_, SIZE_MAX);
    return plaintext.slice(0, size);
  }

  UniqueDescriptor socket_;
  ByteQueue request_;
  std::unique_ptr<TlsSession> tls_;
  FrameSplitter splitter_;
};

}  // namespace

std::vector<nlohmann::json> query_statuses(const std::vector<NodeInfo>& nodes, const std::string& channel,
                                           Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<BlockingQuery> queries;
  queries.reserve(nodes.size());
  for (const NodeInfo& node : nodes) queries.emplace_back(node, channel);
  std::vector<nlohmann::json> statuses(nodes.size());
  std::vector<pollfd> entries(nodes.size());
  for (;;) {
    std::ranges::transform(queries, entries.begin(), &BlockingQuery::get_poll_entry);
    const auto remaining =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (remaining <= 0ms || std::ranges::all_of(entries, [](const pollfd& entry) { return entry.fd < 0; }))
      return statuses;
    if (poll(entries.data(), entries.size(), static_cast<int>(remaining.count())) <= 0) continue;
    for (size_t index = 0; index < entries.size(); ++index) {
      if (entries[index].revents != 0) queries[index].advance_query(statuses[index]);
    }
  }
}

}  // namespace tracksplit
