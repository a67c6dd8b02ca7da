// Coordinators on an etcd that the operator runs.

#include <absl/strings/escaping.h>

#include "adapters/etcd/etcd_client.h"
#include "app/config/default_addresses.h"
#include "app/launcher/port_allocator.h"
#include "base/process/child_process.h"
#include "cluster/command.h"

namespace tracksplit {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class ExternalEtcdTest : public testing::Test {
 protected:
  std::string get_address(const std::string& purpose) {
    std::string& address = addresses_[purpose];
    if (address.empty()) address = get_loopback_address(ports_.get_port(purpose));
    return address;
  }

  void SetUp() override {
    const std::string peer_url = "http://" + get_address("peer");
    etcd_.emplace(std::vector<std::string>{find_program("etcd"), "--max-txn-ops=1024",
                                           "--data-dir=" + (directory_.get_path() / "etcd").string(),
                                           "--listen-client-urls=" + url_, "--advertise-client-urls=" + url_,
                                           "--listen-peer-urls=" + peer_url,
                                           "--initial-advertise-peer-urls=" + peer_url,
                                           "--initial-cluster=default=" + peer_url},
                  directory_.get_path() / "etcd.log");
    ASSERT_TRUE(wait_until([&] {
      try {
        return send_request("/v3/kv/range", {{"key", absl::Base64Escape("any")}}).is_object();
      } catch (const EtcdError&) {
        return false;
      }
    }));
  }

  json send_request(const std::string& path, const json& request) {
    return client_.send_request(path, request, 30s);
  }

  /// Adds a user, with a role of the same name that reaches only the namespace of that name.
  void add_user(const std::string& name) {
    send_request("/v3/auth/user/add", {{"name", name}, {"password", "secret"}});
    send_request("/v3/auth/role/add", {{"name", name}});
    send_request("/v3/auth/role/grant", {{"name", name},
                                         {"perm",
                                          {{"permType", "READWRITE"},
                                           {"key", absl::Base64Escape(name + '/')},
                                           {"range_end", absl::Base64Escape(name + '0')}}}});
    send_request("/v3/auth/user/grant", {{"user", name}, {"role", name}});
  }

  /// Starts a cluster of one coordinator.
  Command start_coordinator(const std::string& name, std::vector<std::string> flags = {}) {
    flags.insert(flags.begin(),
                 {"coordinator", "--name", name, "--data-directory", directory_.get_path() / name, "--listen",
                  get_address(name), "--coordinators", get_address(name), "--etcd-endpoints", url_});
    return Command(std::move(flags));
  }

  Command start_coordinator_as_user(const std::string& name, const std::string& password) {
    const std::string path = directory_.get_path() / (name + ".password");
    std::ofstream(path) << password << '\n';
    return start_coordinator(name,
                             {"--etcd-namespace", name, "--etcd-user", name, "--etcd-password-file", path});
  }

  /// Repeats an operator's command until it succeeds, and returns its last output.
  std::string run_command(const std::string& coordinator, std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--coordinators", get_address(coordinator)});
    std::string output;
    EXPECT_TRUE(wait_until([&] {
      Command command(arguments);
      const int status = command.wait_for_exit();
      output = command.get_output();
      return status == 0;
    })) << output;
    return output;
  }

  TemporaryDirectory directory_;
  PortAllocator ports_{directory_.get_path() / "ports"};
  std::map<std::string, std::string> addresses_;
  const std::string url_ = "http://" + get_address("client");
  EtcdClient client_{{get_address("client")}};
  std::optional<ChildProcess> etcd_;
};

TEST_F(ExternalEtcdTest, ClustersWithTheirOwnUsersAndNamespacesShareNothing) {
  for (const char* name : {"root", "east", "west", "north"}) add_user(name);
  send_request("/v3/auth/enable", json::object());
  const Command east = start_coordinator_as_user("east", "secret");
  const Command west = start_coordinator_as_user("west", "secret");
  run_command("east", {"token", "revoke", "token-shop"});
  EXPECT_THAT(run_command("east", {"channel", "list", "--json"}), HasSubstr("token-shop"));
  EXPECT_THAT(run_command("west", {"channel", "list", "--json"}), testing::Not(HasSubstr("token-shop")));
  EXPECT_TRUE(start_coordinator_as_user("north", "wrong").wait_for_output("authentication failed"));
}

TEST_F(ExternalEtcdTest, KeysWithoutAnOwnerOpenAndThenRefuseASecondCluster) {
  {
    const Command first = start_coordinator("first");
    run_command("first", {"token", "revoke", "token-shop"});
  }
  // Version 0.2.0 has the same keys, except this one.
  EXPECT_EQ(
      send_request("/v3/kv/deleterange", {{"key", absl::Base64Escape("tracksplit/owner")}}).at("deleted"),
      "1");
  const Command first = start_coordinator("first");
  EXPECT_THAT(run_command("first", {"channel", "list", "--json"}), HasSubstr("token-shop"));
  EXPECT_TRUE(start_coordinator("second").wait_for_output("choose another --etcd-namespace"));
}

}  // namespace
}  // namespace tracksplit
