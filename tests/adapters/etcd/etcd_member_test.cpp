// Three supervised members of the real etcd, read and written through EtcdStore.

#include "adapters/etcd/etcd_member.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "adapters/etcd/etcd_client.h"
#include "adapters/etcd/etcd_store.h"
#include "adapters/etcd/log_position.h"
#include "adapters/links/link_pool.h"
#include "app/config/default_addresses.h"
#include "app/launcher/port_allocator.h"
#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

namespace filesystem = std::filesystem;

constexpr int member_count = 3;
constexpr Duration timeout = 120s;

class EtcdMemberTest : public testing::Test {
 protected:
  struct Node {
    EtcdMemberOptions options;
    std::unique_ptr<EtcdMember> member;
    /// Answers the peers' status queries, as a coordinator does.
    std::unique_ptr<LinkPool> links;
  };

  void start_cluster(const std::optional<TlsFiles>& tls = std::nullopt) {
    loop_.emplace(
        EventLoopOptions{.tls = tls ? std::make_shared<TlsContext>(TlsUsage::peer, *tls) : nullptr});
    std::vector<std::string> addresses;
    for (int index = 0; index < member_count; ++index) {
      const std::string name = "member-" + std::to_string(index);
      const auto allocate = [&](const char* purpose) {
        return get_loopback_address(ports_.get_port(name + purpose));
      };
      nodes_[index].options = {
          .node = {.name = name, .listen_address = addresses.emplace_back(allocate("status"))},
          .client_listen_address = allocate("client"),
          .peer_listen_address = allocate("peer"),
          .directory = directory_.get_path() / name,
          .tls = tls};
    }
    for (int index = 0; index < member_count; ++index) {
      nodes_[index].options.coordinator_addresses = addresses;
      start_member(index);
    }
    wait_until_all_vote();
  }

  void start_member(int index) {
    Node& node = nodes_[index];
    filesystem::create_directories(node.options.directory);
    node.member = std::make_unique<EtcdMember>(node.options);
    node.links = std::make_unique<LinkPool>(*loop_, Hello{},
                                            LinkPool::Handlers{.on_status = [&node](const StatusRequest&) {
                                              return R"({"store":)" + node.member->get_status() + "}";
                                            }});
    node.links->listen(node.options.node.listen_address);
  }

  void stop_member(int index) {
    nodes_[index].links.reset();
    nodes_[index].member.reset();
  }

  bool run_until(const std::function<bool()>& condition, Duration limit) {
    const Instant deadline = loop_->now() + limit;
    const PeriodicTimer timer(*loop_, 5ms, [&] {
      if (condition() || loop_->now() >= deadline) loop_->stop();
    });
    loop_->run();
    return condition();
  }

  static bool is_voting(const Node& node) {
    return node.member && nlohmann::json::parse(node.member->get_status())["phase"] == "voting";
  }

  void wait_until_all_vote() {
    ASSERT_TRUE(run_until([this] { return std::ranges::all_of(nodes_, is_voting); }, timeout));
  }

  /// Repeats `request` on the member's store until it is answered.
  template <class Result, class Request>
  Result call_store(int index, Request request) {
    EtcdStore store(*loop_, nodes_[index].options.client_listen_address, nodes_[index].options.tls);
    std::optional<Result> result;
    std::function<void(std::optional<Result>)> on_done = [&](std::optional<Result> answer) {
      result = std::move(answer);
      if (!result) request(store, on_done);
    };
    request(store, on_done);
    EXPECT_TRUE(run_until([&] { return result.has_value(); }, timeout));
    return result.value();
  }

  StoreContents read_contents(int index) {
    return call_store<StoreContents>(index,
                                     [](EtcdStore& store, auto on_done) { store.read_contents(on_done); });
  }

  LeaderRecord commit(int index, const StoreTransaction& transaction) {
    return call_store<LeaderRecord>(
        index, [&](EtcdStore& store, auto on_done) { store.commit(transaction, on_done); });
  }

  void write_leader_value(int index, const std::string& value) {
    ASSERT_EQ(commit(index, {read_contents(index).leader.revision, value, {}}).value, value);
  }

  filesystem::path get_data_path(int index) const { return nodes_[index].options.directory / "etcd"; }
  filesystem::path get_copy_path(int index) const { return directory_.get_path() / std::to_string(index); }

  void copy_disk(int index) const {
    filesystem::copy(get_data_path(index), get_copy_path(index), filesystem::copy_options::recursive);
  }

  void roll_back_disk(int index) const {
    filesystem::remove_all(get_data_path(index));
    filesystem::rename(get_copy_path(index), get_data_path(index));
  }

  void expect_on_all_members(const std::string& leader_value) {
    for (int index = 0; index < member_count; ++index)
      EXPECT_EQ(read_contents(index).leader.value, leader_value) << "index=" << index;
  }

  TemporaryDirectory directory_;
  PortAllocator ports_{directory_.get_path() / "ports"};
  std::optional<EventLoop> loop_;
  std::array<Node, member_count> nodes_;
};

TEST_F(EtcdMemberTest, TransactionsAreAtomicAndFenced) {
  start_cluster();
  const std::string binary("a\0\xff", 3);
  StoreTransaction first{.leader_value = "first"};
  for (size_t index = 0; index < max_transaction_write_count; ++index) {
    first.writes.push_back({std::to_string(index), binary});
  }
  const LeaderRecord record = commit(0, first);
  EXPECT_EQ(record.value, "first");
  EXPECT_EQ(commit(1, {0, "deposed", {{"0", "overwritten"}}}).value, "first");
  EXPECT_GT(commit(1, {record.revision, "", {{"1", ""}}}).revision, record.revision);

  const StoreContents contents = read_contents(2);
  EXPECT_EQ(contents.leader.value, "");
  ASSERT_EQ(contents.entries.size(), max_transaction_write_count - 1);
  EXPECT_EQ(contents.entries.front().value, binary);
}

TEST_F(EtcdMemberTest, TwoRolledBackMembersWaitForTheThirdAndLoseNothing) {
  start_cluster();
  write_leader_value(0, "old");
  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (const int index : {0, 1}) copy_disk(index);
  for (int index = 0; index < member_count; ++index) start_member(index);
  wait_until_all_vote();
  write_leader_value(2, "acknowledged");

  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (const int index : {0, 1}) {
    roll_back_disk(index);
    EXPECT_GT(read_log_position(get_data_path(index)), LogPosition{});
    EXPECT_LT(read_log_position(get_data_path(index)), read_log_position(get_data_path(2)));
    start_member(index);
  }
  EXPECT_FALSE(run_until([this] { return std::ranges::any_of(nodes_, is_voting); }, 2s));
  start_member(2);
  wait_until_all_vote();
  expect_on_all_members("acknowledged");
}

// Member 2 has the only copy of the write, but cannot campaign: its stored commit index does not cover its
// promotion. The two old disks could form a quorum.
TEST_F(EtcdMemberTest, OldDisksDoNotOutvoteAMemberWithAnOldMembership) {
  start_cluster();
  write_leader_value(0, "old");
  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (const int index : {0, 1}) copy_disk(index);
  const uint64_t old_index = read_log_position(get_data_path(2)).index;
  filesystem::remove_all(get_data_path(2));
  for (int index = 0; index < member_count; ++index) start_member(index);
  wait_until_all_vote();
  write_leader_value(2, "acknowledged");

  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (const int index : {0, 1}) roll_back_disk(index);
  ASSERT_TRUE(write_commit_index(get_data_path(2), old_index));
  for (int index = 0; index < member_count; ++index) start_member(index);
  expect_on_all_members("acknowledged");
}

TEST_F(EtcdMemberTest, ErasedMembersAreRebuiltFromTheRemainingOnes) {
  start_cluster();
  write_leader_value(0, "acknowledged");
  for (const std::vector<int>& erased : {std::vector{0}, std::vector{1, 2}}) {
    for (const int index : erased) stop_member(index);
    for (const int index : erased) {
      filesystem::remove_all(get_data_path(index));
      start_member(index);
    }
    wait_until_all_vote();
    EXPECT_EQ(read_contents(erased.front()).leader.value, "acknowledged");
  }
}

TEST_F(EtcdMemberTest, ANewClusterKeepsWritesPastTheStoredCommitIndex) {
  start_cluster();
  const auto read_end_index = [this] { return read_log_position(get_data_path(0)).index; };
  write_leader_value(0, "old");
  const uint64_t old_index = read_end_index();
  write_leader_value(0, "acknowledged");
  for (int index = 0; index < member_count; ++index) stop_member(index);
  ASSERT_GT(read_end_index(), old_index);
  // As a crash leaves it: etcd writes a new commit index only with the next entry.
  ASSERT_TRUE(write_commit_index(get_data_path(0), old_index));

  for (const int index : {1, 2}) filesystem::remove_all(get_data_path(index));
  for (int index = 0; index < member_count; ++index) start_member(index);
  wait_until_all_vote();
  expect_on_all_members("acknowledged");
}

TEST_F(EtcdMemberTest, CredentialsAreRequiredWithTls) {
  const auto create_files = [this](const std::string& name) {
    create_credentials({directory_.get_path() / (name + "-authority"), directory_.get_path() / name});
    return Credentials(directory_.get_path() / name).get_tls_files();
  };
  const TlsFiles files = create_files("cluster");
  start_cluster(files);
  write_leader_value(1, "secured");

  TlsFiles foreign_files = create_files("foreign");
  foreign_files.authority = files.authority;
  const std::string& address = nodes_[0].options.client_listen_address;
  EXPECT_FALSE(EtcdClient(address, std::nullopt).check_quorum(5s));
  EXPECT_FALSE(EtcdClient(address, foreign_files).check_quorum(5s));
}

TEST(EtcdMemberOptionsTest, MissingProgramIsNamed) {
  EXPECT_THROW(EtcdMember({.program = "no-such-etcd"}), std::runtime_error);
}

}  // namespace
}  // namespace tracksplit
