#include "adapters/etcd/etcd_member.h"
#include "adapters/etcd/etcd_store.h"
#include "app/admin/admin_server.h"
#include "app/admin/webhook_sender.h"
#include "app/cli/commands.h"
#include "app/cli/node_runner.h"
#include "app/cli/node_security.h"
#include "base/net/event_loop.h"
#include "roles/coordinator/coordinator.h"

namespace tracksplit {
namespace {

struct CoordinatorFlags {
  NodeFlags node;
  EtcdMemberOptions etcd;
  std::string admin_listen_address;
};

std::string get_advertised_admin_address(const CoordinatorFlags& flags) {
  const std::string& address = flags.admin_listen_address;
  return address.empty() || is_loopback_address(address) ? address
                                                         : flags.node.node.get_advertised_address(address);
}

void run_coordinator(const CoordinatorFlags& flags) {
  NodeRunner runner(flags.node, Role::coordinator);
  // The other members would refuse this one, and the cluster would run without etcd's redundancy.
  if (const std::optional<TlsFiles> tls = runner.get_tls_files()) {
    require_certified_host(*tls,
                           runner.get_node_options().get_advertised_address(flags.etcd.peer_listen_address));
  }
  std::optional<EtcdMember> member;
  EtcdStore store(runner.get_loop(), flags.etcd.client_listen_address, runner.get_tls_files());
  MonitorOptions monitor{.get_unix_time = [] {
    return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  }};
  std::optional<WebhookSender> webhook;
  if (const WebhookConfig& config = runner.get_config().webhook; !config.url.empty()) {
    webhook.emplace(runner.get_loop(), config.url, read_config_file(config.secret_file));
    monitor.send_events = std::bind_front(&WebhookSender::send_events, &*webhook);
  }
  // The peer port is bound first, so that a second process on the same ports fails before it touches etcd.
  Coordinator coordinator(runner.get_loop(), store,
                          {.node = runner.get_node_options(),
                           .policy = runner.get_config().policy,
                           .node_id = runner.get_node_id(),
                           .get_store_status = [&member] { return member->get_status(); },
                           .admin_address = get_advertised_admin_address(flags),
                           .monitor = monitor});
  EtcdMemberOptions member_options = flags.etcd;
  member_options.node = runner.get_node_options();
  member_options.directory = runner.get_data_directory();
  member_options.coordinator_addresses = flags.node.coordinators;
  member_options.tls = runner.get_tls_files();
  member.emplace(std::move(member_options));
  std::optional<AdminServer> admin;
  if (!flags.admin_listen_address.empty()) {
    admin.emplace(AdminServerOptions{.node_name = flags.node.node.name,
                                     .listen_address = flags.admin_listen_address,
                                     .coordinator_addresses = flags.node.coordinators,
                                     .tls = runner.get_tls_files(),
                                     .check_token = runner.get_node_options().check_token});
  }
  runner.run(coordinator);
}

}  // namespace

void add_coordinator_command(CLI::App& app) {
  const auto flags = std::make_shared<CoordinatorFlags>();
  CLI::App& command = *app.add_subcommand("coordinator", "Run a coordinator and its etcd member");
  add_node_flags(command, flags->node);
  command.get_option("--listen")->required();
  command
      .add_option("--etcd-client-listen", flags->etcd.client_listen_address,
                  "IP:PORT of etcd for coordinators")
      ->required();
  command
      .add_option("--etcd-peer-listen", flags->etcd.peer_listen_address,
                  "IP:PORT of etcd for its other members")
      ->required();
  command.add_option("--etcd-program", flags->etcd.program, "The etcd 3.4 server")->capture_default_str();
  command.add_option("--admin-listen", flags->admin_listen_address,
                     "HOST:PORT for the admin API and dashboard");
  command.callback([flags] { run_coordinator(*flags); });
}

}  // namespace tracksplit
