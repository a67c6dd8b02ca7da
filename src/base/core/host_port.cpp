#include "base/core/host_port.h"

#include <fmt/format.h>

#include <charconv>

namespace tracksplit {

std::optional<HostPort> parse_host_port(std::string_view address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string_view::npos) return std::nullopt;
  std::string_view host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint16_t port = 0;
  const char* const end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + separator + 1, end, port);
  if (host.empty() || parsed.ec != std::errc() || parsed.ptr != end) return std::nullopt;
  return HostPort{std::string(host), port};
}

HostPort split_address(std::string_view address) {
  if (auto parsed = parse_host_port(address)) return std::move(*parsed);
  throw std::invalid_argument(fmt::format("expected HOST:PORT with a port up to 65535, not {:?}", address));
}

std::string format_host_port(const HostPort& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace tracksplit
