#include "roles/coordinator/channel_index.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

std::vector<ChannelId> make_ids(std::initializer_list<uint64_t> values) {
  std::vector<ChannelId> ids;
  for (const uint64_t value : values) ids.push_back(ChannelId{value});
  return ids;
}

class ChannelIndexTest : public testing::Test {
 protected:
  /// Channel N is on the mergers N to N + 2.
  ChannelIndexTest() {
    for (uint64_t id = 1; id <= 5; ++id) {
      put_channel({.id = ChannelId{id},
                   .name = std::to_string(id),
                   .state = ChannelState::live,
                   .replicas = {NodeId{id}, NodeId{id + 1}, NodeId{id + 2}}});
    }
  }

  void put_channel(const ChannelEntry& channel) {
    if (const ChannelEntry* previous = view_.find_channel(channel.id)) index_.remove_channel(*previous);
    index_.add_channel(channel);
    view_.put_channel(channel);
  }

  std::vector<ChannelId> list_ids(NodeId merger, const std::vector<ChannelId>& further_ids = {}) const {
    std::vector<ChannelId> ids;
    for (const ChannelEntry& channel :
         index_.list_by_merger([merger](NodeId id) { return id == merger; }, further_ids))
      ids.push_back(channel.id);
    return ids;
  }

  DirectoryView view_;
  ChannelIndex index_{view_};
};

TEST_F(ChannelIndexTest, ListsARetiringReplicaUntilItIsReleased) {
  ChannelEntry channel = *view_.find_channel(ChannelId{2});
  channel.retiring = {std::exchange(channel.replicas.front(), NodeId{7})};
  put_channel(channel);
  EXPECT_EQ(list_ids(NodeId{2}), make_ids({1, 2}));
  EXPECT_EQ(list_ids(NodeId{7}, make_ids({5, 3})), make_ids({2, 3, 5}));
  EXPECT_EQ(index_.get_changing_ids(), std::set{channel.id});

  channel.retiring.clear();
  channel.state = ChannelState::ended;
  put_channel(channel);
  EXPECT_EQ(list_ids(NodeId{2}), make_ids({1}));
  EXPECT_TRUE(index_.get_changing_ids().empty());
  EXPECT_EQ(index_.get_ids(ChannelState::ended), std::set{channel.id});
  EXPECT_EQ(index_.get_ids(ChannelState::live).size(), 4);
}

TEST_F(ChannelIndexTest, RotationReachesEveryChannelAcrossRemovals) {
  ChannelRotation rotation;
  EXPECT_EQ(rotation.take_ids(view_, 2), make_ids({1, 2}));
  view_.erase_channel(ChannelId{3});
  EXPECT_EQ(rotation.take_ids(view_, 3), make_ids({4, 5, 1}));
  EXPECT_EQ(rotation.take_ids(view_, 10), make_ids({2, 4, 5, 1}));
}

}  // namespace
}  // namespace tracksplit
