#include "merger/input_stream.h"

#include <gtest/gtest.h>

#include "merge/channel_log_builder.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

/// An incarnation that continues a lost one, opened by the publisher of that one.
class ContinuationTest : public testing::Test {
 protected:
  ContinuationTest() {
    input.mark_continuation();
    input.handle(link, OpenInput{.session = {.id = 1, .first_sequence = {90, 150}}});
  }

  Simulation simulation;
  Link link;
  ChannelLogBuilder log;
  InputStream input{simulation.add_host("merger"), ChannelId{2}, log.state,
                    [this](Record record) { log.append(std::move(record)); }};
};

TEST_F(ContinuationTest, RestartedEncoderEndsItWhileItHasNoUnit) {
  ASSERT_EQ(log.state.get_input().session_id, 1);
  input.handle(link, OpenInput{.session = {.id = 2}});
  EXPECT_EQ(log.state.get_input().session_id, 1);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(ContinuationTest, RestartedEncoderTakesItOverOnceItHasAUnit) {
  log.add_unit(Source::video, 3s, 40ms, true);
  input.handle(link, OpenInput{.session = {.id = 2}});
  EXPECT_EQ(log.state.get_input().session_id, 2);
  EXPECT_FALSE(log.state.get_input().is_ended);
}

}  // namespace
}  // namespace tracksplit
