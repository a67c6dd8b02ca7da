#pragma once

#include <CLI/CLI.hpp>

namespace tracksplit {

/// A CLI11 check for HOST:PORT. It resolves no name, because a host may appear later.
std::string validate_address(const std::string& address);

/// Adds a flag that takes comma-separated addresses to dial.
CLI::Option* add_address_list_option(CLI::App& command, const std::string& flag,
                                     std::vector<std::string>& addresses, const std::string& description);

}  // namespace tracksplit
