#include <iostream>

#include "app/cli/commands.h"
#include "base/security/credentials.h"

namespace tracksplit {

void add_credentials_command(CLI::App& app) {
  const auto request = std::make_shared<CredentialsRequest>();
  CLI::App* command =
      app.add_subcommand("credentials", "Create the certificates and keys that nodes need beyond loopback");
  command
      ->add_option("--authority", request->authority_directory,
                   "Directory of the cluster's authority; created on first use. Keep it off the nodes")
      ->required();
  command
      ->add_option("--output", request->output_directory,
                   "New directory for the operator, with a subdirectory for each role")
      ->required();
  command
      ->add_option("--hosts", request->hosts,
                   "Host names and IP addresses of the coordinators, ingests and edges that will use it")
      ->delimiter(',');
  command
      ->add_option_function<int>(
          "--days", [request](int day_count) { request->validity = std::chrono::days(day_count); },
          "Validity of the certificate")
      ->default_str(std::to_string(request->validity.count()))
      ->check(CLI::Range(1, 3650));
  command->add_flag("--api-keys", request->has_api_keys,
                    "Give coordinators keys with which the admin API issues publish and playback tokens");
  command->callback([request] {
    create_credentials(*request);
    std::cout << "Give each node only " << (request->output_directory / "ROLE").string()
              << " as --credentials. The files beside these directories are the operator's, and issue every "
                 "token.\n";
  });
}

}  // namespace tracksplit
