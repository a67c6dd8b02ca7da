#include "app/cli/address_flags.h"

#include <fmt/format.h>

#include "base/core/host_port.h"

namespace tracksplit {

std::string validate_address(const std::string& address) {
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-_.:%").find(character) != std::string::npos;
  };
  const std::optional<HostPort> parsed = parse_host_port(address);
  if (parsed && std::ranges::all_of(parsed->host, is_host_character)) return "";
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
