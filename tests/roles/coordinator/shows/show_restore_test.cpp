// Shows after the coordinators have lost their store, or got an outdated one.

#include <fmt/format.h>

#include "roles/coordinator/shows/show_fixture.h"

namespace tracksplit {
namespace {

constexpr const char* delayed_show = R"({"playout_delay_ms": 3000, "blur": "all"})";

class ShowRestoreTest : public ShowTest {
 protected:
  void replace_store(const MemoryStoreState& store_state) {
    for (TestCoordinator& node : coordinators_) kill_coordinator(node);
    store_state_ = store_state;
    for (TestCoordinator& node : coordinators_) start_coordinator(node);
    simulation_.run_for(6s);
  }

  void expect_delayed_broadcast() {
    const ChannelId id = start_broadcast(make_media_request("shop"));
    EXPECT_EQ(get_entry(id).config.value().request.playout_delay, 3s);
    EXPECT_EQ(get_parameters(id, "video")["blur"], "all");
  }
};

TEST_F(ShowRestoreTest, ShowsAndDeletionsOutlastABackupAndAnEmptyStoreAtAFullRestart) {
  put_show("shop", R"({"blur": "off"})");
  put_show("deleted", "{}");
  const MemoryStoreState backup = store_state_;
  put_show("shop", delayed_show);
  send_request({ResourceKind::show, ResourceMethod::remove, "deleted"});
  for (const MemoryStoreState& store_state : {backup, MemoryStoreState{}}) {
    for (TestNode& node : nodes_) kill_node(node);
    replace_store(store_state);
    for (TestNode& node : nodes_) start_node(node);
    wait_for_nodes();
    EXPECT_EQ(get_show("deleted").outcome, AdminOutcome::not_found);
    expect_delayed_broadcast();
    end_broadcast("shop");
  }
}

TEST_F(ShowRestoreTest, MergersThatWereDownOrHaveADamagedFileCatchUp) {
  put_show("first", "{}");
  kill_node(*mergers_[0]);
  // More than one message holds.
  for (int index = 0; index < 12; ++index) {
    const json show{{"parameters", {{"video", {{"overlay_text", std::string(60'000, 'x')}}}}}};
    ASSERT_EQ(put_show(fmt::format("large-{}", index), show.dump()).outcome, AdminOutcome::ok);
  }
  put_show("shop", delayed_show);
  for (const bool is_damaged : {false, true}) {
    if (is_damaged) {
      kill_node(*mergers_[0]);
      mergers_[0]->copies[mergers_[0]->copies.size() / 2] ^= 1;
    }
    start_node(*mergers_[0]);
    simulation_.run_for(5s);
    for (TestNode* merger : mergers_) kill_node(*merger);
    start_node(*mergers_[0]);
    replace_store({});
    for (const char* name : {"first", "large-0", "large-11", "shop"})
      EXPECT_EQ(get_show(name).outcome, AdminOutcome::ok) << name;
  }
}

TEST_F(ShowRestoreTest, IngestThatHasSeenALaterShowStartsNothingOnOutdatedMergers) {
  simulation_.run_for(1s);
  const MemoryStoreState backup = store_state_;
  for (TestNode* merger : mergers_) kill_node(*merger);
  TestNode& current_merger = add_merger(0);
  put_show("shop", delayed_show);
  simulation_.run_for(5s);
  kill_node(current_merger);
  kill_node(*ingest_);
  replace_store(backup);
  for (TestNode* node : {mergers_[0], mergers_[1], mergers_[2], ingest_}) start_node(*node);
  simulation_.run_for(10s);
  EXPECT_TRUE(std::holds_alternative<Error>(open_channel(make_media_request("shop"))));
  start_node(current_merger);
  wait_for_nodes();
  expect_delayed_broadcast();
}

TEST_F(ShowRestoreTest, BroadcastThatHasStartedWithoutItsDelayIsEnded) {
  const MemoryStoreState backup = store_state_;
  for (TestNode* merger : mergers_) kill_node(*merger);
  TestNode& current_merger = add_merger(0);
  put_show("shop", delayed_show);
  simulation_.run_for(1s);
  kill_node(current_merger);
  mergers_.pop_back();
  kill_node(*ingest_);
  replace_store(backup);
  for (TestNode* merger : mergers_) start_node(*merger);
  ingest_ = &add_node({.role = Role::ingest});
  wait_for_nodes();
  const ChannelId unaware = start_broadcast(make_media_request("shop"));
  const ChannelId other = start_broadcast(make_media_request("other"));
  start_node(current_merger);
  simulation_.run_for(500ms);
  EXPECT_FALSE(get_entry(unaware).is_broadcast_running());
  EXPECT_TRUE(get_entry(other).is_broadcast_running());
  expect_delayed_broadcast();
}

}  // namespace
}  // namespace tracksplit
