#include <gmock/gmock.h>

#include "app/admin/channel_diagnosis.h"

namespace tracksplit {
namespace {

TEST(ChannelDiagnosis, NamesFullAndNearlyFullDisks) {
  nlohmann::json channel{{"incarnation", 1}};
  add_replica_status(channel, "first",
                     {{"gauges", {{"is_store_congested", 1}, {"is_store_low_on_space", 1}}}});
  add_replica_status(channel, "second",
                     {{"gauges", {{"is_store_congested", 0}, {"is_store_low_on_space", 1}}}});
  EXPECT_THAT(diagnose_channel(channel, nlohmann::json::object(), {}),
              testing::IsSupersetOf({"the disk of first is full or too slow, and takes no entries",
                                     "the disk of second is nearly full, which shortens the retention"}));
}

}  // namespace
}  // namespace tracksplit
