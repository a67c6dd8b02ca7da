#include "app/deployment/host_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <stdexcept>

namespace tracksplit {
namespace {

constexpr size_t coordinator_count = 3;
constexpr std::array default_zones = {"a", "b", "c"};
/// A node's name has 64 characters, and is its host followed by "-coordinator" at most.
constexpr size_t max_host_length = 52;
constexpr size_t max_public_host_length = 253;
constexpr size_t max_zone_length = 64;

const std::map<std::string, size_t>& get_min_node_counts() {
  static const std::map<std::string, size_t> counts = {{"coordinator", coordinator_count},
                                                       {"merger", 3},
                                                       {"video", 1},
                                                       {"audio", 1},
                                                       {"ingest", 1},
                                                       {"edge", 1}};
  return counts;
}

/// The names go into file names, and into files that a shell reads.
void require_name(const std::string& item, std::string_view part, const std::string& name,
                  size_t max_length) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) || character == '-' || character == '.';
  };
  if (name.empty() || name.size() > max_length || name.front() == '-' || name.front() == '.' ||
      !std::ranges::all_of(name, is_allowed)) {
    throw std::invalid_argument(fmt::format(
        "{:?}: the {} must have 1 to {} letters, digits, '-' or '.', and start with a letter or digit", item,
        part, max_length));
  }
}

Host parse_host(const std::string& item, const std::string& default_zone) {
  const std::vector<std::string> parts = absl::StrSplit(item, absl::MaxSplits('/', 2));
  const std::vector<std::string> addresses = absl::StrSplit(parts.front(), absl::MaxSplits('=', 1));
  Host host{.address = absl::AsciiStrToLower(addresses.front()),
            .zone = parts.size() > 1 ? parts[1] : default_zone};
  require_name(item, "host", host.address, max_host_length);
  require_name(item, "zone", host.zone, max_zone_length);
  if (addresses.size() > 1) {
    host.public_address = addresses.back();
    require_name(item, "public host", host.public_address, max_public_host_length);
  }
  if (parts.size() > 2) host.roles = absl::StrSplit(parts[2], ',');
  for (const std::string& role : host.roles) {
    if (!get_min_node_counts().contains(role)) {
      throw std::invalid_argument(fmt::format(
          "{:?}: the role {:?} is none of coordinator, merger, video, audio, ingest and edge", item, role));
    }
  }
  return host;
}

size_t count_nodes(const std::vector<Host>& hosts, const std::string& role) {
  return std::ranges::count_if(hosts, [&](const Host& host) { return host.roles.contains(role); });
}

void assign_default_roles(std::vector<Host>& hosts) {
  std::vector<Host*> candidates;
  std::map<std::string, size_t> zone_coordinator_counts;
  for (Host& host : hosts) {
    if (host.roles.contains("coordinator")) ++zone_coordinator_counts[host.zone];
    if (!host.roles.empty()) continue;
    host.roles = {"merger", "video", "audio", "ingest", "edge"};
    candidates.push_back(&host);
  }
  while (!candidates.empty() && count_nodes(hosts, "coordinator") < coordinator_count) {
    const auto chosen = std::ranges::min_element(
        candidates, {}, [&](const Host* host) { return zone_coordinator_counts[host->zone]; });
    (*chosen)->roles.insert("coordinator");
    ++zone_coordinator_counts[(*chosen)->zone];
    candidates.erase(chosen);
  }
}

}  // namespace

std::vector<Host> parse_host_list(const std::vector<std::string>& items) {
  std::vector<Host> hosts;
  std::set<std::string> addresses;
  for (const std::string& item : items) {
    hosts.push_back(parse_host(item, default_zones.at(hosts.size() % default_zones.size())));
    if (!addresses.insert(hosts.back().address).second)
      throw std::invalid_argument(fmt::format("the host {:?} is listed twice", hosts.back().address));
  }
  assign_default_roles(hosts);
  for (const auto& [role, min_count] : get_min_node_counts()) {
    if (const size_t count = count_nodes(hosts, role); count < min_count) {
      throw std::invalid_argument(
          fmt::format("a cluster needs the role {} on at least {} hosts, not on {}", role, min_count, count));
    }
  }
  return hosts;
}

}  // namespace tracksplit
