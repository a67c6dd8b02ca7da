#include "lease/assignment.h"

#include <gmock/gmock.h>

#include "merge/channel_log_builder.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;

/// A lease on frames 0 to 5 that processes from frame 2, and a processor that records its input.
class AssignmentTest : public testing::Test {
 protected:
  AssignmentTest() {
    for (int index = 0; index < 6; ++index) log.add_unit(Source::video, index * 40ms, 40ms, index == 0);
    const auto view = std::make_shared<ProcessorView>();
    view->link = &merger_links.dial(NodeId{2}, processor_links.listen("processor:7000"));
    simulation.run_for(100ms);
    assignment.emplace(view, OfferLease{}, 0);
    assignment->start_processing(2);
  }

  LinkPool::Handlers make_handlers() {
    const auto record_work = [this](const Work& work) {
      decode_only.push_back(work.unit.has_flag(unit_flags::decode_only));
    };
    return {
        .on_frame = [record_work](Link&, const Frame& frame) { dispatch_frame<Work>(frame, record_work); },
        .on_up = [](Link&) {},
        .on_down = [](Link&, LinkLoss) {}};
  }
  void send_input() {
    ASSERT_TRUE(assignment->send_input(log.state.get_buffers(), 6, start));
    simulation.run_for(100ms);
  }
  std::vector<Position> deliver_results(const std::vector<Position>& positions) {
    std::vector<Position> decided;
    for (const Position position : positions) {
      assignment->store_result({.position = position}, start);
      while (const auto result = assignment->take_next_result()) decided.push_back(result->position);
    }
    return decided;
  }

  const Instant start{1s};
  Simulation simulation;
  ChannelLogBuilder log;
  std::vector<bool> decode_only;
  LinkPool merger_links{simulation.add_host("merger"), {NodeId{1}, Role::merger}, make_handlers()};
  LinkPool processor_links{
      simulation.add_host("processor"), {NodeId{2}, Role::video_processor}, make_handlers()};
  std::optional<Assignment> assignment;
};

TEST_F(AssignmentTest, ReplaysFromTheKeyframeAndDecidesInOrder) {
  send_input();
  EXPECT_THAT(decode_only, ElementsAre(true, true, false, false, false, false));
  EXPECT_THAT(deliver_results({4, 1, 2, 2, 9, 3}), ElementsAre(2, 3, 4));
}

TEST_F(AssignmentTest, SendsLookAheadPastTheCutoverAndIgnoresItsResults) {
  assignment->stop_processing(4);
  send_input();
  EXPECT_EQ(decode_only.size(), 6);
  EXPECT_THAT(deliver_results({2, 3, 4, 5}), ElementsAre(2, 3));
}

TEST_F(AssignmentTest, AllowsTheFirstResultMoreTimeThanLaterOnes) {
  send_input();
  EXPECT_FALSE(assignment->is_stalled(150ms, start + 600ms));
  EXPECT_TRUE(assignment->is_stalled(150ms, start + 700ms));
  deliver_results({2});
  EXPECT_FALSE(assignment->is_stalled(150ms, start + 350ms));
  EXPECT_TRUE(assignment->is_stalled(150ms, start + 450ms));
}

}  // namespace
}  // namespace tracksplit
