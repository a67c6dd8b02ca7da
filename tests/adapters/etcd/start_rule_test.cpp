#include "adapters/etcd/start_rule.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

constexpr int64_t unknown = MemberStatus::unknown_revision;

MemberStatus make_waiting(const char* name, int64_t revision, uint64_t term = 0) {
  return {.name = name, .disk_revision = revision, .disk_term = term};
}

MemberStatus make_running(const char* name, MemberPhase phase = MemberPhase::voting) {
  return {.name = name, .phase = phase, .is_serving = phase == MemberPhase::voting};
}

std::vector<StartAction> choose_actions(const std::vector<MemberStatus>& members) {
  std::vector<StartAction> actions;
  for (size_t index = 0; index < members.size(); ++index) {
    std::vector<MemberStatus> peers = members;
    peers.erase(peers.begin() + static_cast<ptrdiff_t>(index));
    const bool is_waiting = members[index].phase == MemberPhase::waiting;
    actions.push_back(is_waiting ? choose_start_action(members[index], peers) : StartAction::wait);
  }
  return actions;
}

TEST(StartRuleTest, AVoterStopsOnlyIfItCannotRegainAQuorum) {
  MemberStatus self = make_running("a");
  const MemberStatus stopped = make_waiting("c", unknown);
  EXPECT_TRUE(should_stop_member(self, {make_waiting("b", unknown), stopped}, false));
  EXPECT_FALSE(should_stop_member(self, {make_running("b"), stopped}, false));
  EXPECT_TRUE(should_stop_member(self, {make_running("b"), stopped}, true));
  EXPECT_FALSE(should_stop_member(self, {make_running("b"), make_running("c")}, true));
  // The only voter of a new cluster.
  self.is_serving = false;
  EXPECT_FALSE(should_stop_member(self, {make_waiting("b", 0), stopped}, false));
}

TEST(StartRuleTest, OnlyTheMostCurrentDiskBootstraps) {
  using enum StartAction;
  const MemberStatus damaged{.name = "c", .disk_revision = 0, .is_disk_damaged = true};
  const std::pair<std::vector<MemberStatus>, std::vector<StartAction>> cases[] = {
      {{make_waiting("a", unknown)}, {read_disk}},
      {{make_waiting("a", 0)}, {bootstrap}},
      {{make_waiting("a", 5)}, {bootstrap}},
      {{damaged}, {wait}},
      {{make_waiting("b", 0), make_waiting("a", 0), make_waiting("c", 0)}, {wait, bootstrap, wait}},
      {{make_waiting("a", 8), make_waiting("b", 8), make_waiting("c", 9)}, {wait, wait, bootstrap}},
      {{make_waiting("a", 8), make_waiting("b", 8), make_waiting("c", unknown)}, {wait, wait, read_disk}},
      {{make_waiting("a", unknown), make_waiting("b", 9), make_running("c")}, {wait, wait, wait}},
      {{make_waiting("a", 8), make_waiting("b", 9), make_running("c", MemberPhase::joining)},
       {wait, wait, wait}},
      {{make_waiting("a", 8), make_waiting("b", 9), make_running("c", MemberPhase::bootstrapping)},
       {wait, wait, wait}},
      {{make_waiting("a", 4), make_waiting("b", 5), damaged}, {wait, bootstrap, wait}},
      {{make_waiting("a", 4), damaged, damaged}, {wait, wait, wait}},
      {{make_waiting("a", 4), make_waiting("b", 0), damaged}, {wait, wait, wait}},
      {{make_waiting("a", 4), make_waiting("b", 0), make_waiting("c", 0)}, {bootstrap, wait, wait}},
      {{make_waiting("a", 0), make_waiting("b", 0), damaged}, {wait, wait, wait}},
      {{make_waiting("a", 9, 1), make_waiting("b", 8, 2), make_waiting("c", 0)}, {wait, bootstrap, wait}},
      {{make_waiting("a", 8, 2), make_waiting("b", 9, 2), make_waiting("c", 9, 1)}, {wait, bootstrap, wait}},
      {{make_waiting("a", 8, 2), make_waiting("b", 9, 1), make_waiting("c", 10)}, {wait, wait, bootstrap}}};
  for (size_t index = 0; index < std::size(cases); ++index) {
    EXPECT_EQ(choose_actions(cases[index].first), cases[index].second) << "case " << index;
  }
}

}  // namespace
}  // namespace tracksplit
