#include "etcd/start_rule.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

MemberStatus make_waiting(const char* name, uint64_t term, uint64_t index) {
  return {.name = name, .position = {term, index}};
}

MemberStatus make_voting(const char* name) { return {.name = name, .phase = MemberPhase::voting}; }

std::vector<StartAction> choose_all(const std::vector<MemberStatus>& members) {
  std::vector<StartAction> actions;
  for (size_t index = 0; index < members.size(); ++index) {
    std::vector<MemberStatus> peers = members;
    peers.erase(peers.begin() + static_cast<ptrdiff_t>(index));
    actions.push_back(choose_start_action(members[index], peers));
  }
  return actions;
}

TEST(StartRuleTest, OnlyAResumableMemberBesideAVotingMajorityIsLeftOut) {
  EXPECT_TRUE(is_left_out_of_majority(make_waiting("a", 2, 8), {make_voting("b"), make_voting("c")}));
  EXPECT_FALSE(is_left_out_of_majority(make_waiting("a", 0, 0), {make_voting("b"), make_voting("c")}));
  EXPECT_FALSE(is_left_out_of_majority(make_waiting("a", 2, 8), {make_waiting("b", 2, 9), make_voting("c")}));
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
      {{make_waiting("a", 0, 0), make_waiting("b", 0, 0), make_voting("c")}, {wait, wait, force_new_cluster}},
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
