#include "app/admin/cue_request.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

SubmitCue parse_body(const std::string& body, std::string_view header_key = "") {
  return parse_cue_request("shop", nlohmann::json::parse(body, nullptr, false), header_key);
}

TEST(CueRequest, KeyDeterminesTheId) {
  const SubmitCue request =
      parse_body(R"({"data": {"b": 1, "a": "é"}, "at_us": -5, "idempotency_key": "k"})");
  EXPECT_EQ(request.data, R"({"a":"é","b":1})");
  EXPECT_EQ(request.timestamp, SourceTime(-5us));
  EXPECT_EQ(request.id, parse_body(R"({"data": {}})", "k").id);
  EXPECT_NE(request.id, parse_body(R"({"data": {}})", "l").id);
  EXPECT_NE(parse_body(R"({"data": {}})").id, parse_body(R"({"data": {}})").id);
}

TEST(CueRequest, RefusalNamesTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"{", "the body must be"},
      {R"({"data": "text"})", "data must be a JSON object"},
      {R"({"data": {"a": ")" + std::string(max_cue_size, 'a') + "\"}}", "the limit is 2048"},
      {R"({"data": {"a": )" + std::string(50'000, '[') + std::string(50'000, ']') + "}}", "levels deep"},
      {R"({"data": {}, "at_us": 1.5})", "at_us must be an integer"},
      {R"({"data": {}, "at_us": 18446744073709551615})", "at_us must be an integer"},
      {R"({"data": {}, "delay_ms": -1})", "delay_ms must be an integer from 0 to 300000"},
      {R"({"data": {}, "at_us": 1, "delay_ms": 1})", "exclude each other"},
      {R"({"data": {}, "idempotency_key": 1})", "must be a string"},
      {R"({"data": {}, "at": 1})", "unknown key \"at\""}};
  for (const auto& item : cases) {
    EXPECT_THAT([&] { parse_body(item.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(item.second)));
  }
}

}  // namespace
}  // namespace tracksplit
