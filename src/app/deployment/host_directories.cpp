#include "app/deployment/host_directories.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <fstream>

#include "app/config/config.h"
#include "base/security/credentials.h"
#include "embedded/example_files.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

/// As in deploy/examples/coordinator.env.
constexpr int coordinator_port = 7400;

void write_text(const fs::path& path, std::string_view text) {
  std::ofstream file(path);
  if (!(file << text).flush()) throw std::runtime_error(fmt::format("cannot write {}", path.string()));
}

std::string get_example(std::string_view name) {
  return std::string(
      std::ranges::find(embedded::example_files, name, [](const auto& file) { return file.first; })->second);
}

std::string quote_for_shell(const fs::path& path) {
  return fmt::format("'{}'", absl::StrReplaceAll(path.string(), {{"'", R"('\'')"}}));
}

std::string join_coordinators(const std::vector<Host>& hosts) {
  std::vector<std::string> addresses;
  for (const Host& host : hosts) {
    if (host.roles.contains("coordinator"))
      addresses.push_back(fmt::format("{}:{}", host.address, coordinator_port));
  }
  return fmt::format("{}", fmt::join(addresses, ","));
}

std::vector<std::string> list_certified_hosts(const DeploymentRequest& request) {
  std::vector<std::string> names = request.shared_hosts;
  for (const Host& host : request.hosts) {
    if (!host.roles.contains("coordinator") && !host.roles.contains("ingest") && !host.roles.contains("edge"))
      continue;
    names.push_back(host.address);
    if (!host.public_address.empty()) names.push_back(host.public_address);
  }
  return names;
}

std::string make_host_arguments(const Host& host, const std::string& role) {
  // A channel's video takes about twice the CPU time of its audio, and the other roles keep a quarter.
  if (role == "video" && host.roles.size() > 1) return "--core-share 0.5";
  if (role == "audio" && host.roles.size() > 1) return "--core-share 0.25";
  if ((role == "ingest" || role == "edge") && !host.public_address.empty())
    return "--public-host " + host.public_address;
  return "";
}

void write_host_directory(const Host& host, const fs::path& output_directory, const std::string& coordinators,
                          const std::string& config) {
  const fs::path directory = output_directory / "hosts" / host.address;
  fs::create_directories(directory / "credentials");
  fs::permissions(directory, fs::perms::owner_all);
  write_text(directory / "tracksplit.toml", config);
  write_text(directory / "cluster.env",
             fmt::format("COORDINATORS={0}\nADVERTISE_HOST={1}\nNAME_PREFIX={1}\nZONE={2}\n", coordinators,
                         host.address, host.zone));
  for (const std::string& role : host.roles) {
    write_text(directory / (role + ".env"),
               fmt::format("{}HOST_ARGUMENTS=\"{}\"\n", get_example(role + ".env"),
                           make_host_arguments(host, role)));
    fs::copy(output_directory / "credentials" / role, directory / "credentials" / role);
  }
}

/// The set of coordinators is fixed: a node that is given another set would start a second etcd cluster.
void require_same_coordinators(const fs::path& authority_directory, const std::string& coordinators) {
  const fs::path path = authority_directory / "coordinators.txt";
  if (!fs::exists(path)) write_text(path, coordinators + "\n");
  if (const std::string stored(absl::StripAsciiWhitespace(read_config_file(path))); stored != coordinators) {
    throw std::invalid_argument(fmt::format(
        "the coordinators would be {}, but {} has {}; list those hosts with that role, in that order",
        coordinators, path.string(), stored));
  }
}

}  // namespace

void write_host_directories(const DeploymentRequest& request) {
  const std::string config =
      request.config_path.empty() ? get_example("tracksplit.toml") : read_config_file(request.config_path);
  read_config(ConfigTable::parse_text(config, request.config_path));
  const fs::path directory = fs::absolute(request.output_directory).lexically_normal();
  if (!fs::create_directories(directory)) {
    throw std::invalid_argument(
        fmt::format("the output directory {} exists; choose a new one", request.output_directory.string()));
  }
  absl::Cleanup remove_output = [&] {
    std::error_code ignored;
    fs::remove_all(directory, ignored);
  };
  fs::permissions(directory, fs::perms::owner_all);
  const fs::path authority_directory =
      request.authority_directory.empty() ? directory / "authority" : request.authority_directory;
  create_credentials({.authority_directory = authority_directory,
                      .output_directory = directory / "credentials",
                      .hosts = list_certified_hosts(request),
                      .has_api_keys = request.has_api_keys});
  const std::string coordinators = join_coordinators(request.hosts);
  require_same_coordinators(authority_directory, coordinators);
  for (const Host& host : request.hosts) write_host_directory(host, directory, coordinators, config);
  write_text(directory / "operator.env",
             fmt::format("export TRACKSPLIT_COORDINATORS={}\nexport TRACKSPLIT_CREDENTIALS={}\n"
                         "export TRACKSPLIT_CA_FILE={}\n",
                         coordinators, quote_for_shell(directory / "credentials"),
                         quote_for_shell(directory / "credentials" / "ca.crt")));
  std::move(remove_output).Cancel();
}

}  // namespace tracksplit
