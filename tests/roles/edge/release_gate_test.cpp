#include "roles/edge/release_gate.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId follower{2};
constexpr Term term{5};

/// Bundle 0 waits for index 10, and bundle 1 for index 20.
class ReleaseGateTest : public testing::Test {
 protected:
  ReleaseGateTest() {
    for (const BundleIndex bundle : {0, 1}) {
      gate.handle_message(
          ReleaseCondition{.term = term, .index = LogIndex{10 * (bundle + 1)}, .followers = {follower}});
      gate.hold_part(EncodedVideoPart{.index = bundle});
    }
  }

  std::vector<BundleIndex> take_bundles() {
    std::vector<BundleIndex> bundles;
    for (const auto& part : gate.take_parts()) bundles.push_back(std::get<EncodedVideoPart>(part).index);
    return bundles;
  }

  ReleaseGate gate;
};

TEST_F(ReleaseGateTest, FollowerReleasesThePartsThatItHasSynced) {
  gate.handle_message(follower, {.term = term, .index = LogIndex{9}});
  EXPECT_THAT(take_bundles(), IsEmpty());
  gate.handle_message(follower, {.term = term, .index = LogIndex{19}});
  EXPECT_THAT(take_bundles(), ElementsAre(0));
  EXPECT_TRUE(gate.is_closed());
}

TEST_F(ReleaseGateTest, CommitReleasesThePartsWithoutAFollower) {
  gate.handle_message(EntriesCommitted{.index = LogIndex{20}});
  EXPECT_THAT(take_bundles(), ElementsAre(0, 1));
  EXPECT_FALSE(gate.is_closed());
}

TEST_F(ReleaseGateTest, SyncInAnotherTermOrOutsideTheQuorumReleasesNothing) {
  gate.handle_message(NodeId{3}, {.term = term, .index = LogIndex{20}});
  for (const Term other_term : {Term{4}, Term{6}}) {
    gate.handle_message(follower, {.term = other_term, .index = LogIndex{20}});
    EXPECT_THAT(take_bundles(), IsEmpty());
  }
}

}  // namespace
}  // namespace tracksplit
