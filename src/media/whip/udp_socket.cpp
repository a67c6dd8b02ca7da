#include "media/whip/udp_socket.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <cstring>
#include <memory>

#include "base/core/host_port.h"

namespace tracksplit::whip {
namespace {

/// The kernel caps it at net.core.rmem_max.
constexpr int receive_buffer_size = 16 * 1024 * 1024;
/// The loop's other work runs between batches.
constexpr size_t max_batch_size = 256;

struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(timespec))> bytes{};
};

void set_option(int socket, int level, int name, int value) {
  check_system_call(setsockopt(socket, level, name, &value, sizeof value), "setsockopt");
}

template <class Value>
Value read_control_value(const cmsghdr* header) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(header), sizeof value);
  return value;
}

template <class Value>
void set_control_value(msghdr& message, int level, int type, const Value& value) {
  message.msg_controllen = CMSG_SPACE(sizeof value);
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
}

/// The kernel's timestamps are of the wall clock.
Instant convert_timestamp(const timespec& time) {
  const auto age =
      std::chrono::system_clock::now().time_since_epoch() - (time.tv_sec * 1s + time.tv_nsec * 1ns);
  const bool has_clock_stepped = age < 0s || age > 1s;
  return floor<Duration>(std::chrono::steady_clock::now() - (has_clock_stepped ? 0s : age));
}

void read_control_messages(msghdr& message, Datagram& datagram) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    // Without the index of an interface, routing chooses the one for a reply.
    if (header->cmsg_level == IPPROTO_IP && header->cmsg_type == IP_PKTINFO) {
      datagram.path.local = in_pktinfo{.ipi_spec_dst = read_control_value<in_pktinfo>(header).ipi_spec_dst};
    } else if (header->cmsg_level == IPPROTO_IPV6 && header->cmsg_type == IPV6_PKTINFO) {
      datagram.path.local = in6_pktinfo{.ipi6_addr = read_control_value<in6_pktinfo>(header).ipi6_addr};
    } else if (header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_TIMESTAMPNS) {
      datagram.arrival_time = convert_timestamp(read_control_value<timespec>(header));
    }
  }
}

std::string format_host(const SocketAddress& address) { return split_address(format_address(address)).host; }

}  // namespace

UdpSocket::UdpSocket(Poller& poller, const SocketAddress& address,
                     std::function<void(const Datagram&)> on_datagram)
    : poller_(poller),
      socket_(check_system_call(
          socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")),
      on_datagram_(std::move(on_datagram)) {
  const bool is_ipv4 = address.storage.ss_family == AF_INET;
  set_option(socket_.get(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
  set_option(socket_.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(socket_.get(), SOL_SOCKET, SO_RCVBUF, receive_buffer_size);
  check_system_call(bind(socket_.get(), address.get(), address.size), "bind UDP " + format_address(address));
  poller_.add(socket_.get(), EPOLLIN, [this](uint32_t) { receive_datagrams(); });
}

UdpSocket::~UdpSocket() { poller_.remove(socket_.get()); }

void UdpSocket::send_datagram(const UdpPath& path, ByteSpan bytes) const {
  SocketAddress remote = path.remote;
  iovec data{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  ControlBuffer control;
  msghdr message{.msg_name = remote.get(),
                 .msg_namelen = remote.size,
                 .msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = &control};
  if (const auto* ipv4 = std::get_if<in_pktinfo>(&path.local)) {
    set_control_value(message, IPPROTO_IP, IP_PKTINFO, *ipv4);
  } else {
    set_control_value(message, IPPROTO_IPV6, IPV6_PKTINFO, std::get<in6_pktinfo>(path.local));
  }
  sendmsg(socket_.get(), &message, 0);
}

void UdpSocket::receive_datagrams() {
  alignas(uint64_t) std::array<uint8_t, max_datagram_size> buffer{};
  for (size_t count = 0; count < max_batch_size; ++count) {
    Datagram datagram;
    SocketAddress& remote = datagram.path.remote;
    iovec data{buffer.data(), buffer.size()};
    ControlBuffer control;
    msghdr message{.msg_name = remote.get(),
                   .msg_namelen = remote.size,
                   .msg_iov = &data,
                   .msg_iovlen = 1,
                   .msg_control = &control,
                   .msg_controllen = sizeof control};
    const ssize_t size = recvmsg(socket_.get(), &message, 0);
    if (size < 0) return;
    if (size == 0 || (message.msg_flags & MSG_TRUNC) != 0) continue;
    remote.size = message.msg_namelen;
    datagram.bytes = std::span(buffer).first(size);
    read_control_messages(message, datagram);
    on_datagram_(datagram);
  }
}

std::vector<std::string> list_local_hosts(const SocketAddress& address) {
  const std::string host = format_host(address);
  if (host != "0.0.0.0" && host != "::") return {host};
  ifaddrs* first = nullptr;
  check_system_call(getifaddrs(&first), "getifaddrs");
  const std::shared_ptr<ifaddrs> owner(first, freeifaddrs);
  std::vector<std::string> hosts;
  for (const unsigned loopback_flag : {0U, unsigned{IFF_LOOPBACK}}) {
    for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
      if (entry->ifa_addr == nullptr ||
          (entry->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != (IFF_UP | loopback_flag))
        continue;
      const sa_family_t family = entry->ifa_addr->sa_family;
      if (family != AF_INET && family != address.storage.ss_family) continue;
      SocketAddress local{
          .size = static_cast<socklen_t>(family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6))};
      std::memcpy(&local.storage, entry->ifa_addr, local.size);
      if (!format_host(local).starts_with("fe80:")) hosts.push_back(format_host(local));
    }
  }
  return hosts;
}

}  // namespace tracksplit::whip
