#include "adapters/etcd/start_rule.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

MemberStatus make_waiting(const char* name, uint64_t term, uint64_t index) {
  return {.name = name, .position = {term, index}};
}

MemberStatus make_voting(const char* name) { return {.name = name, .phase = MemberPhase::voting}; }

MemberStatus make_unconfirmed(MemberStatus member) {
  member.is_membership_unconfirmed = true;
  return member;
}

std::vector<StartAction> choose_all(const std::vector<MemberStatus>& members) {
  std::vector<StartAction> actions;
  for (size_t index = 0; index < members.size(); ++index) {
    std::vector<MemberStatus> peers = members;
    peers.erase(peers.begin() + static_cast<ptrdiff_t>(index));
    const bool is_waiting = members[index].phase == MemberPhase::waiting;
    actions.push_back(is_waiting ? choose_start_action(members[index], peers) : StartAction::wait);
  }
  return actions;
}

TEST(StartRuleTest, AMemberWithoutAQuorumStopsOnlyForANewCluster) {
  const MemberStatus self = make_voting("a");
  const MemberStatus empty = make_waiting("b", 0, 0);
  const MemberStatus stopped = make_waiting("c", 2, 8);
  EXPECT_TRUE(should_stop_member(self, {empty, make_waiting("c", 0, 0)}, false));
  EXPECT_TRUE(should_stop_member(self, {empty, make_unconfirmed(stopped)}, false));
  EXPECT_FALSE(should_stop_member(self, {empty, stopped}, false));
  EXPECT_FALSE(should_stop_member(self, {empty, {.name = "c", .phase = MemberPhase::joining}}, true));

  EXPECT_TRUE(should_stop_member(self, {make_voting("b"), stopped}, true));
  EXPECT_TRUE(should_stop_member(make_unconfirmed(self), {make_voting("b"), make_voting("c")}, true));
  EXPECT_FALSE(should_stop_member(self, {make_voting("b"), make_voting("c")}, true));
}

TEST(StartRuleTest, ChoosesAtMostOneMemberAtATime) {
  using enum StartAction;
  MemberStatus failed = make_waiting("a", 9, 99);
  failed.has_failed = true;
  const std::pair<std::vector<MemberStatus>, std::vector<StartAction>> cases[] = {
      {{make_waiting("a", 0, 0)}, {bootstrap}},
      {{make_waiting("a", 2, 5)}, {resume}},
      {{make_waiting("b", 0, 0), make_waiting("a", 0, 0), make_waiting("c", 0, 0)}, {wait, bootstrap, wait}},
      {{make_waiting("a", 2, 9), make_waiting("b", 2, 9), make_waiting("c", 3, 5)}, {wait, wait, resume}},
      {{make_waiting("a", 2, 8), make_waiting("b", 2, 9), make_voting("c")}, {wait, resume, wait}},
      {{make_waiting("a", 2, 8), make_voting("b"), make_voting("c")}, {wait, wait, wait}},
      {{make_waiting("a", 0, 0), make_waiting("b", 0, 0), make_waiting("c", 2, 5)},
       {wait, wait, force_new_cluster}},
      {{make_waiting("a", 0, 0), make_waiting("b", 0, 0), make_voting("c")}, {wait, wait, wait}},
      {{make_waiting("a", 2, 8), make_waiting("b", 2, 9), make_unconfirmed(make_voting("c"))},
       {wait, resume, wait}},
      {{make_unconfirmed(make_waiting("a", 2, 8)), make_waiting("b", 2, 9), make_voting("c")},
       {wait, wait, wait}},
      {{make_unconfirmed(make_waiting("a", 2, 8)), make_waiting("b", 2, 9), make_waiting("c", 2, 7)},
       {wait, force_new_cluster, wait}},
      {{make_waiting("a", 2, 8), make_waiting("b", 2, 9), {.name = "c", .phase = MemberPhase::bootstrapping}},
       {wait, wait, wait}},
      {{make_waiting("a", 0, 0), {.name = "b", .phase = MemberPhase::joining}, make_voting("c")},
       {wait, wait, wait}},
      {{failed, make_waiting("b", 2, 5), make_waiting("c", 2, 4)}, {wait, resume, wait}},
      {{failed, make_waiting("b", 0, 0), make_waiting("c", 0, 0)}, {wait, wait, wait}}};
  for (size_t index = 0; index < std::size(cases); ++index) {
    EXPECT_EQ(choose_all(cases[index].first), cases[index].second) << "case " << index;
  }
}

}  // namespace
}  // namespace tracksplit
