// The renewal of the leader record and the mirror of the contents, on one member of the real etcd.

#include "adapters/etcd/etcd_store.h"

#include <gtest/gtest.h>

#include <thread>

#include "adapters/etcd/etcd_mirror.h"
#include "app/config/default_addresses.h"
#include "app/launcher/port_allocator.h"
#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"
#include "base/process/child_process.h"

namespace tracksplit {
namespace {

constexpr Duration timeout = 60s;

class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override { start_etcd("etcd"); }

  void start_etcd(const std::string& directory_name) {
    etcd_.reset();
    const std::string url = "http://" + endpoint_.address;
    const std::string peer_url = "http://" + get_loopback_address(ports_.get_port("peer"));
    etcd_.emplace(std::vector<std::string>{find_program("etcd"), "--max-txn-ops=1024",
                                           "--data-dir=" + (directory_.get_path() / directory_name).string(),
                                           "--listen-client-urls=" + url, "--advertise-client-urls=" + url,
                                           "--listen-peer-urls=" + peer_url,
                                           "--initial-advertise-peer-urls=" + peer_url,
                                           "--initial-cluster=default=" + peer_url},
                  directory_.get_path() / "etcd.log");
  }

  LeaderRecord commit_transaction(const StoreTransaction& transaction) {
    std::optional<LeaderRecord> result;
    for (const Instant end_time = loop_.now() + timeout; !result && loop_.now() < end_time;) {
      store_.commit(transaction, [&](std::optional<LeaderRecord> record) {
        result = std::move(record);
        loop_.stop();
      });
      loop_.run();
    }
    return result.value();
  }

  /// Blocks the event loop until the record has a revision above that of `record`.
  LeaderRecord wait_for_renewal(const LeaderRecord& record) {
    LeaderRecord current = record;
    for (Duration time{}; time < timeout && current.revision == record.revision; time += 20ms) {
      std::this_thread::sleep_for(20ms);
      current = standby_.read_leader(timeout);
    }
    return current;
  }

  /// Returns the entries of `mirror` once it has the transaction of `leader_value`.
  static std::map<std::string, std::string> wait_for_entries(EtcdMirror& mirror,
                                                             const std::string& leader_value) {
    std::optional<StoreContents> contents;
    for (Duration time{}; time < timeout && !contents; time += 40ms) {
      std::this_thread::sleep_for(20ms);
      contents = mirror.wait_for_contents(leader_value, 20ms);
    }
    std::map<std::string, std::string> entries;
    for (const StoreWrite& entry : contents.value().entries) entries[entry.key] = entry.value;
    entries.erase("owner");
    return entries;
  }

  TemporaryDirectory directory_;
  PortAllocator ports_{directory_.get_path() / "ports"};
  EtcdEndpoint endpoint_{get_loopback_address(ports_.get_port("client"))};
  std::optional<ChildProcess> etcd_;
  EventLoop loop_;
  EtcdStore store_{loop_, {.endpoints = {endpoint_}, .coordinator_addresses = {"coordinator:1"}}};
  EtcdMetadata standby_{endpoint_};
};

TEST_F(EtcdStoreTest, RenewsTheRecordOfABlockedLeaderWhichThenCommits) {
  const LeaderRecord first = commit_transaction({0, "first"});
  const LeaderRecord renewed = wait_for_renewal(first);
  EXPECT_GT(renewed.revision, first.revision);
  EXPECT_EQ(renewed.value, "first");
  EXPECT_EQ(standby_.commit_transaction({first.revision, "standby"}, timeout).value, "first");
  EXPECT_EQ(commit_transaction({first.revision, "second", {{"key", "value"}}, "first"}).value, "second");
}

TEST_F(EtcdStoreTest, DeposedLeaderNeitherRenewsNorCommits) {
  const LeaderRecord first = commit_transaction({0, "first"});
  LeaderRecord current = first;
  while (current.value != "standby")
    current = standby_.commit_transaction({current.revision, "standby"}, timeout);
  std::this_thread::sleep_for(700ms);
  EXPECT_EQ(commit_transaction({first.revision, "second", {{"key", "value"}}, "first"}).revision,
            current.revision);
  for (const StoreWrite& entry : standby_.read_contents().entries) EXPECT_NE(entry.key, "key");
}

TEST_F(EtcdStoreTest, MirrorFollowsWritesAndDeletions) {
  const LeaderRecord first = commit_transaction({0, "first", {{"a/1", "old"}, {"a/2", "deleted"}}});
  EtcdMirror mirror({endpoint_});
  mirror.set_enabled(true);
  using Entries = std::map<std::string, std::string>;
  EXPECT_EQ(wait_for_entries(mirror, "first"), (Entries{{"a/1", "old"}, {"a/2", "deleted"}}));
  const std::string large_value(max_batch_size, '\n');
  commit_transaction({first.revision, "second", {{"a/1", "new"}, {"a/2", ""}, {"b", large_value}}, "first"});
  commit_transaction({first.revision, "third", {{"c", "last"}}, "second"});
  // A mirror that had to read the contents again would not have seen this value.
  EXPECT_EQ(wait_for_entries(mirror, "second").at("b"), large_value);
  EXPECT_TRUE(wait_for_entries(mirror, "third") ==
              (Entries{{"a/1", "new"}, {"b", large_value}, {"c", "last"}}));
  EXPECT_FALSE(mirror.wait_for_contents("unwritten", 50ms));
}

TEST_F(EtcdStoreTest, MirrorOffersTheLeaderRecordOnlyWhileItIsRecent) {
  EtcdMirror mirror({endpoint_});
  EXPECT_FALSE(mirror.find_recent_leader(timeout));
  commit_transaction({0, "first"});
  mirror.set_enabled(true);
  wait_for_entries(mirror, "first");
  EXPECT_EQ(mirror.find_recent_leader(timeout).value_or(LeaderRecord{}).value, "first");
  EXPECT_FALSE(mirror.find_recent_leader(0us));
}

TEST_F(EtcdStoreTest, ReadIsNeverOlderThanAnEarlierResult) {
  const auto read_leader = [this] {
    std::optional<LeaderRecord> result;
    for (const Instant end_time = loop_.now() + timeout; !result && loop_.now() < end_time; loop_.run()) {
      store_.read_leader([&](std::optional<LeaderRecord> record) {
        result = std::move(record);
        loop_.stop();
      });
    }
    return result.value();
  };
  LeaderRecord record = commit_transaction({0, "0"});
  for (int index = 1; index <= 50; ++index) {
    const LeaderRecord read_record = read_leader();
    ASSERT_GE(read_record.revision, record.revision);
    ASSERT_EQ(read_record.value, record.value);
    record = commit_transaction({record.revision, std::to_string(index), {}, record.value});
  }
}

TEST_F(EtcdStoreTest, MirrorKeepsNothingOfAReplacedCluster) {
  commit_transaction({0, "first", {{"old", "value"}}});
  EtcdMirror mirror({endpoint_});
  mirror.set_enabled(true);
  EXPECT_TRUE(wait_for_entries(mirror, "first").contains("old"));
  start_etcd("empty");
  commit_transaction({0, "second", {{"new", "value"}}});
  EXPECT_EQ(wait_for_entries(mirror, "second"), (std::map<std::string, std::string>{{"new", "value"}}));
}

}  // namespace
}  // namespace tracksplit
