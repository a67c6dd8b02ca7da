#include "roles/coordinator/channels/overlay_schedule.h"

#include <gmock/gmock.h>

#include "roles/coordinator/channels/stage_parameters.h"

namespace tracksplit {
namespace {

using nlohmann::json;

class OverlayScheduleTest : public testing::Test {
 protected:
  json apply_patch(const char* text, Duration output_time = 1s) {
    json patch = json::parse(text);
    const OverlayTiming timing = take_overlay_timing(patch, SourceTime(output_time));
    json parameters = parse_stage_parameters(stage_);
    parameters.merge_patch(patch);
    stage_.parameters = add_overlay_history(stage_, parameters.dump(), timing);
    return json::parse(stage_.parameters);
  }

 private:
  StageConfig stage_{.parameters = R"({"overlay_image": "logo.png"})"};
};

TEST_F(OverlayScheduleTest, StageGetsTheReplacedValuesUntilTheOutputHasPassedThem) {
  apply_patch(R"({"overlay_text": "a", "at_us": 5000000})");
  EXPECT_EQ(apply_patch(R"({"overlay_text": "b", "overlay_image": null, "at_us": 9000000})"), R"({
    "overlay_text": "b", "overlay_history": [{"until_us": 5000000, "overlay_text": ""},
                                             {"until_us": 9000000, "overlay_text": "a", "overlay_image": "logo.png"}]})"_json);
  EXPECT_EQ(apply_patch(R"({"overlay_text": "now"})"), R"({
    "overlay_text": "now", "overlay_history": [{"until_us": 9000000, "overlay_image": "logo.png"}]})"_json);
  EXPECT_EQ(apply_patch(R"({"blur": "off"})", 20s), R"({"overlay_text": "now", "blur": "off"})"_json);
}

TEST_F(OverlayScheduleTest, RefusalNamesTheCause) {
  apply_patch(R"({"overlay_text": "a", "at_us": 5000000})");
  const std::vector<std::pair<const char*, const char*>> cases{
      {R"({"blur": "off", "at_us": 6000000})", "not to \"blur\""},
      {R"({"overlay_text": "b", "at_us": 4000000})", "already scheduled"},
      {R"({"overlay_text": "b", "at_us": 0})", "from 1000000"},
      {R"({"overlay_text": "b", "at_us": 1800000000000000})", "to 361000000"},
      {R"({"overlay_text": "b", "at_us": "soon"})", "must be an integer"},
      {R"({"overlay_history": []})", "set by the cluster"}};
  for (const auto& item : cases) {
    EXPECT_THAT([&] { apply_patch(item.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(item.second)));
  }
}

}  // namespace
}  // namespace tracksplit
