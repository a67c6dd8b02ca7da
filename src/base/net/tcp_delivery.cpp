#include "base/net/tcp_delivery.h"

// The tcp_info of <netinet/tcp.h>, which conflicts with this header, lacks the byte counts.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace tracksplit {

std::optional<DeliveryStatus> read_delivery_status(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  int queued_size = 0;
  if (info.tcpi_unacked + info.tcpi_notsent_bytes > 0 && ioctl(socket, SIOCOUTQ, &queued_size) != 0)
    return std::nullopt;
  // Segments behind a lost one have arrived too, so a loss does not look like a full link.
  const int64_t in_flight_size = std::max<int64_t>(int64_t{queued_size} - info.tcpi_notsent_bytes, 0);
  const uint64_t sacked_size =
      in_flight_size * info.tcpi_sacked / std::max({info.tcpi_unacked, info.tcpi_sacked, 1U});
  return DeliveryStatus{.written_size = info.tcpi_bytes_acked + queued_size,
                        .delivered_size = info.tcpi_bytes_acked + sacked_size,
                        .min_round_trip = Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
                        .round_trip = Duration(info.tcpi_rtt),
                        .unsent_size = info.tcpi_notsent_bytes};
}

}  // namespace tracksplit
