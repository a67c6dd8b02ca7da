// The feeds of the internal viewers that read only the latest bundles, as a thumbnail does.

#include "roles/edge/edge_fixture.h"

namespace tracksplit {
namespace {

class ProbeFeedTest : public EdgeFixture {
 protected:
  ProbeFeedTest() {
    add_channel(first_channel);
    simulation.run_for(1s);
  }

  void read_first_bundle() {
    bool has_bundle = false;
    const std::unique_ptr<Connection> connection = viewer_host.connect(listener->get_address());
    connection->set_handlers(
        {.on_frame = [&](const Frame& frame) { has_bundle |= frame.type == Bundle::type; },
         .on_close = [](const std::string&) {}});
    connection->send(WatchRequest{.channel = "news"});
    ASSERT_TRUE(simulation.run_until([&] { return has_bundle; }, 1s));
  }

  EdgeNode& edge = add_edge();
  std::unique_ptr<Listener> listener =
      edge.host->listen("127.0.0.1:0", [this](std::unique_ptr<Connection> accepted) {
        edge.edge->accept_internal_viewer(std::move(accepted));
      });
};

TEST_F(ProbeFeedTest, SubscriptionEndsWithItsReader) {
  read_first_bundle();
  simulation.run_for(200ms);
  EXPECT_EQ(count_merger_subscriptions(), 0);
}

TEST_F(ProbeFeedTest, FeedIsKeptOnceAViewerHasUsedIt) {
  read_first_bundle();
  Recording& recording = add_viewer();
  simulation.run_for(1s);
  recording.viewer.reset();
  read_first_bundle();
  simulation.run_for(3s);
  EXPECT_EQ(count_merger_subscriptions(), 1);
}

}  // namespace
}  // namespace tracksplit
