#include <fmt/format.h>

#include "app/cli/commands.h"
#include "app/deployment/host_directories.h"

namespace tracksplit {
namespace {

struct ConfigureFlags {
  DeploymentRequest request;
  std::vector<std::string> host_items;
};

void configure_hosts(ConfigureFlags& flags) {
  DeploymentRequest& request = flags.request;
  request.hosts = parse_host_list(flags.host_items);
  write_host_directories(request);
  for (const Host& host : request.hosts)
    fmt::print("{} in zone {}: {}\n", host.address, host.zone, fmt::join(host.roles, ", "));
  fmt::print(
      "\nCopy each directory of {} to its host, and run 'sudo tracksplit-host install DIRECTORY' there.\n"
      "Keep the rest off the hosts. For commands on this machine, run '. {}'.\n",
      (request.output_directory / "hosts").string(), (request.output_directory / "operator.env").string());
}

}  // namespace

void add_configure_command(CLI::App& app) {
  const auto flags = std::make_shared<ConfigureFlags>();
  DeploymentRequest& request = flags->request;
  CLI::App* command =
      app.add_subcommand("configure", "Write the credentials and configuration for a list of hosts");
  command
      ->add_option(
          "hosts", flags->host_items,
          "HOST[=PUBLIC_HOST][/ZONE[/ROLE,...]]. By default, hosts take turns in three zones, and run "
          "merger, video, audio, ingest and edge; three also run coordinator")
      ->required();
  command->add_option("--output", request.output_directory, "New directory for the result")->required();
  command
      ->add_option("--authority", request.authority_directory,
                   "The authority of an earlier output, to add hosts or renew certificates")
      ->check(CLI::ExistingDirectory);
  command->add_option("--config", request.config_path, "TOML configuration file for all nodes");
  command
      ->add_option("--shared-hosts", request.shared_hosts,
                   "Further names that clients dial, such as a load balancer's, comma-separated")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_flag("--api-keys", request.has_api_keys,
                    "Give coordinators keys with which the admin API issues publish and playback tokens");
  command->callback([flags] { configure_hosts(*flags); });
}

}  // namespace tracksplit
