#include <spdlog/spdlog.h>

#include <absl/strings/strip.h>

#include "adapters/directory/routes.h"
#include "adapters/etcd/etcd_member.h"
#include "adapters/etcd/etcd_store.h"
#include "app/admin/admin_server.h"
#include "app/admin/webhook_sender.h"
#include "app/cli/client_security.h"
#include "app/cli/commands.h"
#include "app/cli/node_runner.h"
#include "app/cli/node_security.h"
#include "base/core/hash.h"
#include "base/net/event_loop.h"
#include "base/security/credentials.h"
#include "roles/coordinator/coordinator.h"

namespace tracksplit {
namespace {

struct CoordinatorFlags {
  NodeFlags node;
  std::optional<double> max_stage_cores;
  EtcdMemberOptions etcd;
  std::vector<std::string> etcd_urls;
  TlsFiles etcd_tls;
  std::string etcd_user;
  std::string etcd_password_path;
  std::string etcd_namespace = EtcdEndpoint().key_namespace;
  std::string admin_listen_address;
};

std::string get_advertised_admin_address(const CoordinatorFlags& flags) {
  const std::string& address = flags.admin_listen_address;
  return address.empty() || is_loopback_address(address) ? address
                                                         : flags.node.node.get_advertised_address(address);
}

std::vector<EtcdEndpoint> parse_etcd_endpoints(const CoordinatorFlags& flags) {
  const std::string password =
      flags.etcd_password_path.empty() ? "" : trim_line_ending(read_config_file(flags.etcd_password_path));
  std::vector<EtcdEndpoint> endpoints;
  for (const std::string& url : flags.etcd_urls) {
    absl::string_view address = absl::StripSuffix(url, "/");
    const bool uses_tls = absl::ConsumePrefix(&address, "https://");
    if ((!uses_tls && !absl::ConsumePrefix(&address, "http://")) ||
        address.find(':') == absl::string_view::npos)
      throw CLI::ValidationError("--etcd-endpoints",
                                 "expected http://HOST:PORT or https://HOST:PORT, not " + url);
    if (!uses_tls && !flags.node.is_insecure && !is_loopback_address(std::string(address)))
      throw CLI::ValidationError("--etcd-endpoints",
                                 url + " is beyond loopback, which needs https or --insecure");
    endpoints.push_back({.address = std::string(address),
                         .tls = uses_tls ? std::optional(flags.etcd_tls) : std::nullopt,
                         .verifies_host = true,
                         .user = flags.etcd_user,
                         .password = password,
                         .key_namespace = flags.etcd_namespace});
  }
  return endpoints;
}

/// Of all nodes, only coordinators have the admin key, and it outlasts their disks and certificates.
std::optional<std::string> load_signing_key(const std::optional<TlsFiles>& node_files) {
  if (!node_files) return "";
  try {
    return Credentials(node_files->certificate.parent_path()).load_token_key("admin").secret;
  } catch (const std::exception& error) {
    spdlog::warn("the mergers' copies are not signed, so a restore cannot verify them: cause={:?}",
                 std::string_view(error.what()));
    return std::nullopt;
  }
}

/// The coordinators' addresses are fixed, outlast their disks, and belong to one cluster.
uint64_t compute_cluster_id(std::vector<std::string> addresses) {
  std::ranges::sort(addresses);
  uint64_t id = 0;
  for (const std::string& address : addresses) id = combine_keys(id, hash_text(address));
  return id | 1;
}

/// The credentials of version 0.1.0 have only the node's certificate.
std::optional<TlsFiles> find_member_tls_files(const std::optional<TlsFiles>& node_files) {
  if (!node_files) return std::nullopt;
  const TlsFiles files = Credentials(node_files->certificate.parent_path()).get_etcd_tls_files();
  return std::filesystem::exists(files.certificate) ? files : node_files;
}

void run_coordinator(const CoordinatorFlags& flags) {
  const bool runs_member = flags.etcd_urls.empty();
  if (runs_member && (flags.etcd.client_listen_address.empty() || flags.etcd.peer_listen_address.empty()))
    throw CLI::RequiredError("--etcd-client-listen with --etcd-peer-listen, or --etcd-endpoints,");
  EtcdStoreOptions store_options{.endpoints = parse_etcd_endpoints(flags),
                                 .coordinator_addresses = flags.node.coordinators};
  NodeRunner runner(flags.node, Role::coordinator);
  ClusterPolicy policy = runner.get_config().policy;
  policy.max_stage_cores = flags.max_stage_cores;
  if (runner.get_tls_files())
    policy.publish_pipeline = runner.get_config().ingest.publish_policy.settings.pipeline;
  const std::optional<TlsFiles> member_tls = find_member_tls_files(runner.get_tls_files());
  // The other members would refuse this one, and the cluster would run without etcd's redundancy.
  if (member_tls && runs_member) {
    require_certified_host(*member_tls,
                           runner.get_node_options().get_advertised_address(flags.etcd.peer_listen_address));
  }
  std::optional<EtcdMember> member;
  if (runs_member)
    store_options = {{{flags.etcd.client_listen_address, member_tls}},
                     [&member] { return member->is_serving(); }};
  EtcdStore store(runner.get_loop(), std::move(store_options));
  MonitorOptions monitor{.get_unix_time = [] {
    return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  }};
  std::optional<WebhookSender> webhook;
  if (const WebhookConfig& config = runner.get_config().webhook; !config.url.empty()) {
    webhook.emplace(runner.get_loop(), config.url, read_config_file(config.secret_file), config.ca_file);
    monitor.send_events = std::bind_front(&WebhookSender::send_events, &*webhook);
  }
  // The peer port is bound first, so that a second process on the same ports fails before it accesses etcd.
  Coordinator coordinator(runner.get_loop(), store,
                          {.node = runner.get_node_options(),
                           .policy = std::move(policy),
                           .node_id = runner.get_node_id(),
                           .get_store_status = [&member] { return member ? member->get_status() : "null"; },
                           .admin_address = get_advertised_admin_address(flags),
                           .monitor = monitor,
                           .load_signing_key = std::bind_front(load_signing_key, runner.get_tls_files()),
                           .cluster_id = compute_cluster_id(flags.node.coordinators)});
  EtcdMemberOptions member_options = flags.etcd;
  member_options.node = runner.get_node_options();
  member_options.directory = runner.get_data_directory();
  member_options.coordinator_addresses = flags.node.coordinators;
  member_options.tls = member_tls;
  member_options.node_tls = runner.get_tls_files();
  if (runs_member) member.emplace(std::move(member_options));
  std::optional<AdminServer> admin;
  if (!flags.admin_listen_address.empty()) {
    admin.emplace(AdminServerOptions{.node_name = flags.node.node.name,
                                     .listen_address = flags.admin_listen_address,
                                     .coordinator_addresses = flags.node.coordinators,
                                     .tls = runner.get_tls_files(),
                                     .check_token = runner.get_node_options().check_token,
                                     .credentials_directory = flags.node.credentials_directory,
                                     .stores = runner.get_config().stores});
  }
  runner.run(coordinator);
}

}  // namespace

void add_coordinator_command(CLI::App& app) {
  const auto flags = std::make_shared<CoordinatorFlags>();
  CLI::App& command = *app.add_subcommand("coordinator", "Run a coordinator and its etcd member");
  add_node_flags(command, flags->node);
  command.get_option("--listen")->required();
  CLI::Option* endpoints = command
                               .add_option("--etcd-endpoints", flags->etcd_urls,
                                           "URLs of an etcd cluster that you run, instead of a member")
                               ->delimiter(',');
  command
      .add_option("--etcd-client-listen", flags->etcd.client_listen_address,
                  "IP:PORT of etcd for coordinators")
      ->excludes(endpoints);
  command
      .add_option("--etcd-peer-listen", flags->etcd.peer_listen_address,
                  "IP:PORT of etcd for its other members")
      ->excludes(endpoints);
  command.add_option("--etcd-program", flags->etcd.program, "The etcd server, 3.4.21 or later")
      ->capture_default_str()
      ->excludes(endpoints);
  const auto add_tls_file = [&](const char* name, std::filesystem::path& path, const char* description) {
    return command.add_option(name, path, description)->check(CLI::ExistingFile)->needs(endpoints);
  };
  add_tls_file("--etcd-ca-file", flags->etcd_tls.authority,
               "The authority of https endpoints; default: the system's");
  CLI::Option* key = add_tls_file("--etcd-key-file", flags->etcd_tls.key, "The key of --etcd-cert-file");
  key->needs(add_tls_file("--etcd-cert-file", flags->etcd_tls.certificate,
                          "The client certificate for https endpoints")
                 ->needs(key));
  command
      .add_option("--max-stage-cores", flags->max_stage_cores,
                  "Cores that both pools together may reserve, if their processors share a machine")
      ->check(CLI::PositiveNumber);
  CLI::Option* user =
      command.add_option("--etcd-user", flags->etcd_user, "The user, if that etcd has authentication")
          ->needs(endpoints);
  user->needs(
      command.add_option("--etcd-password-file", flags->etcd_password_path, "The password of --etcd-user")
          ->check(CLI::ExistingFile)
          ->needs(user));
  command
      .add_option("--etcd-namespace", flags->etcd_namespace,
                  "The first segment of this cluster's keys in that etcd")
      ->capture_default_str()
      ->check(validate_identifier)
      ->needs(endpoints);
  command.add_option("--admin-listen", flags->admin_listen_address,
                     "HOST:PORT for the admin API and dashboard");
  command.callback([flags] { run_coordinator(*flags); });
}

}  // namespace tracksplit
