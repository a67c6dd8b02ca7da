#include "media/recording/recording_server.h"

#include <gtest/gtest.h>

#include <future>

namespace tracksplit {
namespace {

class RecordingServerTest : public testing::Test {
 protected:
  int read_status(const std::string& channel) {
    const auto result = std::make_shared<std::promise<RecordingServer::Result>>();
    std::future<RecordingServer::Result> future = result->get_future();
    server_.read_resource({channel},
                          [result](RecordingServer::Result value) { result->set_value(std::move(value)); });
    return std::get<HttpResponse>(future.get()).status;
  }

  /// The coordinator gets the later ones, and knows no recording.
  int lost_query_count_ = 0;
  int query_count_ = 0;
  ObjectStores stores_{{}};
  RecordingServer server_{stores_, [this](const FindRecording& query) {
                            if (++query_count_ > lost_query_count_) server_.handle_reply({query.serial});
                          }};
};

TEST_F(RecordingServerTest, RepeatsAQueryThatAFailoverHasLost) {
  lost_query_count_ = 1;
  EXPECT_EQ(read_status("shop"), 404);
}

TEST_F(RecordingServerTest, AsksOnlyOnceInALongOutage) {
  lost_query_count_ = INT_MAX;
  EXPECT_EQ(read_status("shop"), 503);
  query_count_ = 0;
  EXPECT_EQ(read_status("news"), 503);
  EXPECT_EQ(query_count_, 1);
}

}  // namespace
}  // namespace tracksplit
