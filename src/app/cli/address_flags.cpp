#include "app/cli/address_flags.h"

#include <fmt/format.h>

#include <charconv>

namespace tracksplit {

std::string validate_address(const std::string& address) {
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-_.[]:%").find(character) != std::string::npos;
  };
  const size_t separator = address.rfind(':');
  if (separator != std::string::npos && separator > 0 &&
      std::ranges::all_of(address.substr(0, separator), is_host_character)) {
    uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto parsed = std::from_chars(address.data() + separator + 1, end, port);
    if (parsed.ec == std::errc() && parsed.ptr == end) return "";
  }
  return fmt::format("expected HOST:PORT with a port up to 65535, not {:?}", address);
}

CLI::Option* add_address_list_option(CLI::App& command, const std::string& flag,
                                     std::vector<std::string>& addresses, const std::string& description) {
  return command.add_option(flag, addresses, description + ", comma-separated")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(validate_address);
}

}  // namespace tracksplit
