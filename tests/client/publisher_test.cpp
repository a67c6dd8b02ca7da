#include "client/publisher.h"

#include <gmock/gmock.h>

#include "protocol/client/replay_messages.h"
#include "protocol/client/seal_message.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Records a publisher's input, and answers nothing by itself.
struct ScriptedIngest {
  ScriptedIngest(Simulation& simulation, const std::string& name)
      : host(simulation.add_host(name)),
        listener(host.listen(name + ":1", [this](auto accepted) { accept_connection(std::move(accepted)); })),
        heartbeat_timer(host, max_ingest_silence, [this] {
          if (connection != nullptr) connection->send(Heartbeat{});
        }) {}

  void accept_connection(std::unique_ptr<Connection> accepted) {
    connection = std::move(accepted);
    connection->set_handlers({.on_frame = [this](const Frame& frame) { record_frame(frame); },
                              .on_close = [this](const std::string&) { connection.reset(); }});
  }

  void record_frame(const Frame& frame) {
    if (frame.type == PublishUnit::type) sequences.push_back(decode<PublishUnit>(frame.body).unit.sequence);
    if (frame.type == PublishEnd::type) ++end_count;
    if (frame.type == PublishSeal::type) seal_terms.push_back(decode<PublishSeal>(frame.body).term);
  }

  SimulatedRuntime& host;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> connection;
  PeriodicTimer heartbeat_timer;
  std::vector<uint64_t> sequences;
  std::vector<Term> seal_terms;
  size_t end_count = 0;
};

class PublisherTest : public testing::Test {
 protected:
  PublisherTest() { simulation.run_for(20ms); }

  void send_message(ScriptedIngest& ingest, const auto& message) {
    ASSERT_NE(ingest.connection, nullptr);
    ingest.connection->send(message);
    simulation.run_for(20ms);
  }

  Simulation simulation{1};
  ScriptedIngest first{simulation, "first"};
  ScriptedIngest second{simulation, "second"};
  Publisher publisher{simulation.add_host("publisher"), {.addresses = {"first:1", "second:1"}}, {}};
};

TEST_F(PublisherTest, SealIsConfirmedAndRefusesTheAcceptanceOfAnEarlierHedge) {
  const Term seal_term{100};
  send_message(first, PublishAccepted{ChannelId{1}});
  send_message(first, SwitchServer{"second:1"});
  send_message(first, PublishSeal{seal_term, ChannelId{1}});
  EXPECT_THAT(first.seal_terms, ElementsAre(seal_term));
  EXPECT_THAT(second.seal_terms, IsEmpty());

  ASSERT_TRUE(publisher.publish({}));
  send_message(second, PublishTerm{Term{1}});
  send_message(second, PublishAccepted{ChannelId{1}});
  EXPECT_THAT(second.sequences, IsEmpty());
  EXPECT_THAT(second.seal_terms, ElementsAre(seal_term));
}

TEST_F(PublisherTest, HedgeGetsNoInputBetweenItsTermAndItsAcceptance) {
  send_message(first, PublishAccepted{ChannelId{1}});
  ASSERT_TRUE(publisher.publish({}));
  send_message(first, SwitchServer{"second:1"});
  send_message(second, PublishTerm{Term{1}});
  ASSERT_TRUE(publisher.publish({}));
  publisher.finish();
  simulation.run_for(20ms);
  EXPECT_THAT(second.sequences, IsEmpty());
  EXPECT_EQ(second.end_count, 0);

  send_message(second, PublishAccepted{ChannelId{1}});
  EXPECT_THAT(second.sequences, ElementsAre(0, 1));
  EXPECT_EQ(second.end_count, 1);
}

}  // namespace
}  // namespace tracksplit
