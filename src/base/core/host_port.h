#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tracksplit {

struct HostPort {
  /// An IPv6 address has no brackets here.
  std::string host;
  uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

/// Parses "HOST:PORT" or "[IPv6]:PORT" without resolving a name. Returns nothing if the host is empty or the
/// port is not a number from 0 to 65535.
std::optional<HostPort> parse_host_port(std::string_view address);
/// Like parse_host_port, but throws std::invalid_argument.
HostPort split_address(std::string_view address);
std::string format_host_port(const HostPort& address);

}  // namespace tracksplit
