#include "channel/replication/membership_change.h"

#include <gtest/gtest.h>

#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

constexpr NodeId a{1};
constexpr NodeId b{2};
constexpr NodeId c{3};
constexpr NodeId d{4};

bool is_always(NodeId) { return true; }
bool is_never(NodeId) { return false; }

TEST(MembershipChange, ReplacesAVoterThroughALearnerAndAJointMembership) {
  const Placement placement{.version = 2, .replicas = {a, b, d}};
  const auto learning = plan_membership_change({.voters = {a, b, c}}, placement, a, is_never);
  ASSERT_EQ(learning, (Membership{{a, b, c}, {}, {d}, 2}));
  EXPECT_EQ(plan_membership_change(*learning, placement, a, is_never), std::nullopt);
  const auto joint = plan_membership_change(*learning, placement, a, is_always);
  ASSERT_EQ(joint, (Membership{{a, b, d}, {a, b, c}, {}, 2}));
  EXPECT_FALSE(is_placement_reached(*joint, placement));
  const auto leaving = plan_membership_change(*joint, placement, a, is_always);
  ASSERT_EQ(leaving, (Membership{{a, b, d}, {}, {c}, 2}));
  EXPECT_FALSE(is_placement_reached(*leaving, placement));
  EXPECT_TRUE(is_placement_reached(*plan_membership_change(*leaving, placement, a, is_always), placement));
}

TEST(MembershipChange, NeverRemovesTheLeader) {
  const Membership current{{a, b, c}, {}, {d}, 2};
  EXPECT_EQ(plan_membership_change(current, {.version = 2, .replicas = {d, b, c}}, a, is_always),
            std::nullopt);
}

TEST(MembershipChange, IgnoresAnOlderPlacement) {
  const Membership current{.voters = {a, b, d}, .placement_version = 2};
  EXPECT_EQ(plan_membership_change(current, {.version = 1, .replicas = {a, b, c}}, a, is_always),
            std::nullopt);
}

TEST(Quorum, JointMembershipNeedsAMajorityOfBothSets) {
  const Membership joint{.voters = {a, b, d}, .outgoing_voters = {a, b, c}};
  EXPECT_TRUE(is_quorum(joint, [](NodeId node) { return node == a || node == b; }));
  EXPECT_FALSE(is_quorum(joint, [](NodeId node) { return node == a || node == d; }));
  EXPECT_EQ(
      compute_quorum_index(joint, [](NodeId node) { return LogIndex{node == a || node == d ? 9U : 3U}; }),
      LogIndex{3});
}

}  // namespace
}  // namespace tracksplit
