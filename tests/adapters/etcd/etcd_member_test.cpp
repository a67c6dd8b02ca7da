// Three supervised members of the real etcd, read and written through EtcdStore.

#include "adapters/etcd/etcd_member.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "adapters/etcd/etcd_metadata.h"
#include "adapters/etcd/etcd_program.h"
#include "adapters/etcd/etcd_store.h"
#include "adapters/etcd/log_position.h"
#include "adapters/etcd/member_disk.h"
#include "adapters/links/link_pool.h"
#include "app/config/default_addresses.h"
#include "app/launcher/port_allocator.h"
#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"
#include "base/net/socket.h"
#include "base/security/credentials.h"
#include "known_issues/expected_failure.h"

namespace tracksplit {
namespace {

namespace filesystem = std::filesystem;

constexpr int member_count = 3;
constexpr Duration timeout = 120s;
constexpr std::string_view binary_value("a\0\xff", 3);

StoreTransaction make_transaction(int64_t expected_revision, size_t write_count) {
  StoreTransaction transaction{expected_revision, "first", {}};
  for (size_t index = 0; index < write_count; ++index)
    transaction.writes.push_back({std::to_string(index), std::string(binary_value)});
  return transaction;
}

/// The etcd members are the only children of this process.
void signal_etcd_processes(int signal_number) {
  for (const auto& thread : filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child = 0; children >> child;) kill(child, signal_number);
  }
}

UniqueDescriptor connect_silently(const std::string& loopback_address) {
  UniqueDescriptor descriptor(check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in address{
      .sin_family = AF_INET,
      .sin_port = htons(std::stoi(loopback_address.substr(loopback_address.rfind(':') + 1))),
      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  check_system_call(connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "connect");
  return descriptor;
}

bool is_closed(const UniqueDescriptor& descriptor) {
  pollfd request{descriptor.get(), POLLRDHUP};
  return poll(&request, 1, 0) == 1;
}

class EtcdMemberTest : public testing::Test {
 protected:
  struct Node {
    EtcdMemberOptions options;
    std::unique_ptr<EtcdMember> member;
    /// Answers the peers' status queries, as a coordinator does.
    std::unique_ptr<LinkPool> links;
  };

  void start_cluster(const std::optional<Credentials>& credentials = std::nullopt) {
    loop_.emplace(
        EventLoopOptions{.tls = credentials ? credentials->make_tls_context(TlsUsage::peer) : nullptr});
    std::vector<std::string> addresses;
    for (int index = 0; index < member_count; ++index) {
      const std::string name = "member-" + std::to_string(index);
      const auto allocate = [&](const char* purpose) {
        return get_loopback_address(ports_.get_port(name + purpose));
      };
      nodes_[index].options = {
          .node = {.name = name, .listen_address = addresses.emplace_back(allocate("status"))},
          .program = program_,
          .client_listen_address = allocate("client"),
          .peer_listen_address = allocate("peer"),
          .directory = directory_.get_path() / name,
          .tls = credentials ? std::optional(credentials->get_etcd_tls_files()) : std::nullopt,
          .node_tls = credentials ? std::optional(credentials->get_tls_files()) : std::nullopt};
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

  void erase_member(int index) {
    stop_member(index);
    filesystem::remove_all(nodes_[index].options.directory);
    filesystem::create_directories(nodes_[index].options.directory);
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
  static bool is_serving(const Node& node) { return node.member && node.member->is_serving(); }

  void wait_until_all_vote() {
    ASSERT_TRUE(run_until([this] { return std::ranges::all_of(nodes_, is_serving); }, timeout));
  }

  /// Repeats `request` on the member's store until it is answered.
  template <class Result, class Request>
  Result call_store(int index, Request request) {
    const Node& node = nodes_[index];
    EtcdStore store(*loop_, external_store_.value_or(
                                EtcdStoreOptions{{{node.options.client_listen_address, node.options.tls}},
                                                 [&node] { return is_serving(node); }}));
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

  void write_value(int index, const std::string& value) {
    ASSERT_EQ(commit(index, {read_contents(index).leader.revision, value, {{"key", value}}}).value, value);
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

  void expect_on_all_members(const std::string& value) {
    for (int index = 0; index < member_count; ++index)
      EXPECT_EQ(read_contents(index).entries.at(0).value, value) << "index=" << index;
  }

  TemporaryDirectory directory_;
  PortAllocator ports_{directory_.get_path() / "ports"};
  std::string program_ = "etcd";
  std::optional<EventLoop> loop_;
  std::array<Node, member_count> nodes_;
  std::optional<EtcdStoreOptions> external_store_;
};

TEST_F(EtcdMemberTest, TransactionsAreAtomicAndFenced) {
  start_cluster();
  const LeaderRecord record =
      commit(0, make_transaction(read_contents(0).leader.revision, max_transaction_write_count));
  EXPECT_EQ(record.value, "first");
  EXPECT_EQ(commit(1, {0, "fenced", {{"0", "overwritten"}}}).value, "first");
  EXPECT_GT(commit(1, {record.revision, "", {{"1", ""}}}).revision, record.revision);

  const StoreContents contents = read_contents(2);
  EXPECT_EQ(contents.leader.value, "");
  ASSERT_EQ(contents.entries.size(), max_transaction_write_count - 1);
  EXPECT_EQ(contents.entries.front().value, binary_value);
}

TEST_F(EtcdMemberTest, TheClusterFormsAlthoughLearnersExceedTheFirstTimeout) {
  program_ = directory_.get_path() / "slow-etcd";
  std::ofstream(program_) << "#!/bin/sh\ncase $* in *state=existing*) sleep 5.5;; esac\nexec etcd \"$@\"\n";
  filesystem::permissions(program_, filesystem::perms::owner_all);
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  write_value(2, "formed");
  expect_on_all_members("formed");
}

TEST_F(EtcdMemberTest, EtcdIgnoresAProxyInTheEnvironment) {
  // etcd never uses a proxy for loopback, so the test checks the variables that exempt all other hosts.
  program_ = directory_.get_path() / "recording-etcd";
  std::ofstream(program_)
      << "#!/bin/sh\ncase $1 in --name=*) echo \"$no_proxy,$NO_PROXY\" >\"$0.txt\";; esac\n"
         "exec etcd \"$@\"\n";
  filesystem::permissions(program_, filesystem::perms::owner_all);
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  std::string exempt_hosts;
  std::ifstream(program_ + ".txt") >> exempt_hosts;
  EXPECT_EQ(exempt_hosts, "*,*");
}

TEST_F(EtcdMemberTest, WritesContinueAfterOldRevisionsHaveFilledTheQuota) {
  program_ = directory_.get_path() / "small-etcd";
  std::ofstream(program_) << "#!/bin/sh\nexec etcd \"$@\" --quota-backend-bytes=4194304\n";
  filesystem::permissions(program_, filesystem::perms::owner_all);
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  LeaderRecord record = read_contents(0).leader;
  for (int index = 0; index < 30; ++index) {
    // The store renews the record during a slow commit, so a leader also names the value that it has written.
    record = commit(
        0, {record.revision, std::to_string(index), {{"key", std::string(300'000, 'x')}}, record.value});
    ASSERT_EQ(record.value, std::to_string(index));
  }
}

TEST_F(EtcdMemberTest, TwoRolledBackMembersWaitForTheThirdAndLoseNothing) {
  start_cluster();
  write_value(0, "old");
  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (const int index : {0, 1}) copy_disk(index);
  for (int index = 0; index < member_count; ++index) start_member(index);
  wait_until_all_vote();
  write_value(2, "acknowledged");

  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (const int index : {0, 1}) {
    roll_back_disk(index);
    start_member(index);
  }
  EXPECT_FALSE(run_until([this] { return std::ranges::any_of(nodes_, is_voting); }, 2s));
  start_member(2);
  wait_until_all_vote();
  expect_on_all_members("acknowledged");
}

// The copies are what a power loss leaves. Each disk that has the write must yield it without the others.
TEST_F(EtcdMemberTest, AMajorityOfTheDisksHasEachWriteWhenItIsAcknowledged) {
  start_cluster();
  stop_member(2);
  write_value(0, "acknowledged");
  signal_etcd_processes(SIGSTOP);
  for (const int index : {0, 1}) copy_disk(index);
  signal_etcd_processes(SIGCONT);
  for (const int kept_index : {0, 1}) {
    for (int index = 0; index < member_count; ++index) erase_member(index);
    roll_back_disk(kept_index);
    for (int index = 0; index < member_count; ++index) start_member(index);
    expect_on_all_members("acknowledged");
  }
}

TEST_F(EtcdMemberTest, DataOfTheFirstReleaseKeepsAWritePastItsStoredCommitIndex) {
  start_cluster();
  for (int index = 0; index < member_count; ++index) erase_member(index);
  const EtcdMemberOptions& options = nodes_[0].options;
  EtcdProgram etcd(options);
  // That release had no generation, and made no second write.
  const auto commit_value = [&](const std::string& value) {
    etcd.start_new_cluster(get_data_path(0), 1);
    EtcdMetadata metadata({options.client_listen_address});
    std::optional<LeaderRecord> leader;
    const auto try_read_leader = [&] {
      try {
        leader = metadata.read_leader(1s);
      } catch (const EtcdError&) {
      }
      return leader.has_value();
    };
    EXPECT_TRUE(run_until(try_read_leader, timeout));
    metadata.commit_transaction({leader.value().revision, value, {{"key", value}}}, timeout);
    etcd.stop_process();
  };
  commit_value("old");
  const uint64_t old_index = read_log_position(get_data_path(0)).index;
  const filesystem::path database_path = get_data_path(0) / "member/snap/db";
  filesystem::copy_file(database_path, get_copy_path(0));
  commit_value("acknowledged");
  // As a crash leaves them: the database and the commit index are behind the log.
  filesystem::rename(get_copy_path(0), database_path);
  ASSERT_TRUE(write_commit_index(get_data_path(0), old_index));
  MemberDisk(options.directory).confirm_current_directory();

  for (int index = 0; index < member_count; ++index) start_member(index);
  expect_on_all_members("acknowledged");
}

TEST_F(EtcdMemberTest, ANewClusterHasAllEntriesAndFencesTheOldLeader) {
  start_cluster();
  const LeaderRecord old_record =
      commit(0, make_transaction(read_contents(0).leader.revision, max_transaction_write_count));
  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (int index = 0; index < member_count; ++index) start_member(index);
  const StoreContents contents = read_contents(1);
  EXPECT_EQ(contents.entries.size(), max_transaction_write_count);
  EXPECT_GT(contents.leader.revision, old_record.revision);
  // This differs from the current revision only in its generation.
  EXPECT_EQ(commit(1, {contents.leader.revision - (int64_t{1} << 40), "fenced", {}}).value, "");
}

TEST_F(EtcdMemberTest, ANewClusterHasEntriesThatExceedOneRequestAndPage) {
  start_cluster();
  std::map<std::string, std::string> expected_entries;
  LeaderRecord record = read_contents(0).leader;
  for (int batch = 0; batch < 12; ++batch) {
    StoreTransaction transaction{record.revision, std::to_string(batch), {}};
    for (int index = 0; index < 100; ++index) {
      const std::string name = std::to_string(100 * batch + index);
      transaction.writes.push_back({"block/" + name, name});
      if (index >= 10) continue;
      transaction.writes.push_back({"flat-" + name, name});
      transaction.writes.push_back({"channel/" + name, name + std::string(100'000, 'x')});
    }
    for (const StoreWrite& write : transaction.writes) expected_entries[write.key] = write.value;
    record = commit(0, transaction);
  }
  for (int index = 0; index < member_count; ++index) stop_member(index);
  for (int index = 0; index < member_count; ++index) start_member(index);
  const auto is_same_entry = [](const StoreWrite& actual, const auto& expected) {
    return actual.key == expected.first && actual.value == expected.second;
  };
  EXPECT_TRUE(std::ranges::equal(read_contents(1).entries, expected_entries, is_same_entry));
}

TEST_F(EtcdMemberTest, EmptyDisksDoNotReplaceADamagedOne) {
  start_cluster();
  stop_member(2);
  for (const int index : {0, 1}) erase_member(index);
  for (const auto& file : filesystem::recursive_directory_iterator(get_data_path(2))) {
    if (file.is_regular_file()) std::ofstream(file.path()) << "damaged";
  }
  for (int index = 0; index < member_count; ++index) start_member(index);
  EXPECT_TRUE(run_until(
      [this] { return nlohmann::json::parse(nodes_[2].member->get_status())["is_disk_damaged"] == true; },
      timeout));
  EXPECT_FALSE(run_until([this] { return std::ranges::any_of(nodes_, is_voting); }, 2s));
}

TEST_F(EtcdMemberTest, ErasedMembersAreRebuiltFromTheRemainingOnes) {
  start_cluster();
  write_value(0, "acknowledged");
  for (const std::vector<int>& erased : {std::vector{0}, std::vector{1, 2}}) {
    for (const int index : erased) erase_member(index);
    for (const int index : erased) start_member(index);
    wait_until_all_vote();
    expect_on_all_members("acknowledged");
  }
}

TEST_F(EtcdMemberTest, AnOperatorsEtcdWorksWithADeadEndpointTwoClustersAndAuthentication) {
  loop_.emplace();
  const auto allocate_address = [&](const char* purpose) {
    return get_loopback_address(ports_.get_port(purpose));
  };
  const std::string address = allocate_address("client");
  const std::string peer_url = "http://" + allocate_address("peer");
  const ChildProcess etcd(
      {find_program("etcd"), "--max-txn-ops=1024", "--data-dir=" + get_copy_path(0).string(),
       "--listen-client-urls=http://" + address, "--advertise-client-urls=http://" + address,
       "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
       "--initial-cluster=default=" + peer_url},
      directory_.get_path() / "etcd.log");
  external_store_ = {{{allocate_address("dead")}, {address}}, nullptr, {"first:1"}};
  EXPECT_EQ(commit(0, make_transaction(0, max_transaction_write_count)).value, "first");
  // The further entry names the owners.
  EXPECT_EQ(read_contents(0).entries.size(), max_transaction_write_count + 1);
  EXPECT_THROW(EtcdMetadata({address}).claim_namespace({"other:1"}, timeout), EtcdError);

  EtcdClient admin({address});
  admin.send_request("/v3/auth/user/add", {{"name", "root"}, {"password", "secret"}}, timeout);
  admin.send_request("/v3/auth/user/grant", {{"user", "root"}, {"role", "root"}}, timeout);
  admin.send_request("/v3/auth/enable", nlohmann::json::object(), timeout);
  EXPECT_FALSE(EtcdMetadata({.address = address, .user = "root", .password = "wrong"}).has_quorum(timeout));
  EtcdEndpoint endpoint{.address = address, .user = "root", .password = "secret"};
  EtcdMetadata first(endpoint);
  endpoint.key_namespace = "tracksplit-2";
  EtcdMetadata second(endpoint);
  second.claim_namespace({"other:1", "other:2"}, timeout);
  EXPECT_NO_THROW(second.claim_namespace({"other:2", "other:3"}, timeout));
  EXPECT_EQ(second.commit_transaction({0, "second", {}}, timeout).value, "second");
  EXPECT_EQ(second.read_contents().entries.size(), 1);
  EXPECT_EQ(first.read_leader(timeout).value, "first");
}

TEST_F(EtcdMemberTest, CredentialsAreRequiredWithTls) {
  const auto create_files = [this](const std::string& name) {
    create_credentials({directory_.get_path() / (name + "-authority"), directory_.get_path() / name});
    return Credentials(directory_.get_path() / name / "coordinator").get_etcd_tls_files();
  };
  const TlsFiles files = create_files("cluster");
  start_cluster(Credentials(directory_.get_path() / "cluster" / "coordinator"));
  write_value(1, "secured");

  TlsFiles foreign_files = create_files("foreign");
  foreign_files.authority = files.authority;
  const std::string& address = nodes_[0].options.client_listen_address;
  EXPECT_TRUE(EtcdMetadata({address, files, true}).has_quorum(timeout));
  EXPECT_FALSE(EtcdMetadata({address}).has_quorum(5s));
  EXPECT_FALSE(EtcdMetadata({address, foreign_files}).has_quorum(5s));
}

TEST_F(EtcdMemberTest, ConnectionsWithoutAHandshakeAreClosed) {
  create_credentials({directory_.get_path() / "authority", directory_.get_path() / "cluster"});
  start_cluster(Credentials(directory_.get_path() / "cluster" / "coordinator"));
  const UniqueDescriptor client_socket = connect_silently(nodes_[0].options.client_listen_address);
  const UniqueDescriptor peer_socket = connect_silently(nodes_[0].options.peer_listen_address);
  ASSERT_TRUE(run_until([&] { return is_closed(peer_socket); }, timeout));
  EXPECT_KNOWN_ISSUE(!run_until([&] { return is_closed(client_socket); }, 1s))
      << "etcd's client port keeps the connection";
}

TEST(EtcdMemberOptionsTest, OldVersionIsRefused) {
  for (const char* text : {"etcd Version: 3.4.21", "3.5.0", "3.10.0"})
    EXPECT_NO_THROW(require_supported_etcd("etcd", text));
  for (const char* text : {"etcd Version: 3.4.9", "3.3.25", ""})
    EXPECT_THROW(require_supported_etcd("etcd", text), std::invalid_argument);
}

TEST(EtcdMemberOptionsTest, MissingProgramIsNamed) {
  EXPECT_THROW(EtcdMember({.program = "no-such-etcd"}), std::runtime_error);
}

}  // namespace
}  // namespace tracksplit
