#include "app/config/config.h"

#include <gmock/gmock.h>

#include "adapters/stage/synthetic_work.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Config parse(std::string_view text) { return read_config(ConfigTable::parse_text(text, "site.toml")); }

TEST(ConfigTest, AnEmptyFileGivesTheDefaults) {
  const Config config = parse("");
  EXPECT_EQ(config.policy.retention, 60s);
  EXPECT_EQ(config.policy.pipelines.front().name, "synthetic");
  EXPECT_EQ(config.event_loops.size(), 6);
}

TEST(ConfigTest, ConvertsUnitsByKeySuffix) {
  const Config config = parse(R"(
    cluster.retention_s = 1.5
    merger.batch_interval_ms = 0.25
    storage.segment_size_mib = 2
    work.video = {cpu_us = 700, delay_ms = 30, seed = 9})");
  EXPECT_EQ(config.policy.retention, 1500ms);
  EXPECT_EQ(config.event_loops.at(Role::merger).batch_interval, 250us);
  EXPECT_EQ(config.storage.segment_size, 2097152);
  EXPECT_EQ(parse_synthetic_work(config.policy.pipelines.front().stages.front().config.parameters),
            (SyntheticWork{.seed = 9, .cpu = 700us, .delay = 30ms, .decode_cpu = 10us}));
}

TEST(ConfigTest, AnotherPipelineThatBlursFacesDoesNotBecomeThePublishPipeline) {
  Config config = parse(R"(
    [[pipelines]]
    name = "trial"
    format = "h264_aac"
    languages = ["en"]
    audio_output = "audio"
    caption_output = ""
    stages = [{name = "faces", source = "video", kind = "detect_faces", cpu_us = 1000, max_latency_ms = 200},
              {name = "video", source = "video", kind = "render", input = "faces", cpu_us = 1000, max_latency_ms = 200},
              {name = "audio", source = "audio", kind = "denoise", cpu_us = 1000, max_latency_ms = 200}])");
  ASSERT_TRUE(blurs_faces(config.policy.pipelines.front()));
  EXPECT_EQ(config.ingest.publish_policy.settings.pipeline, "media");
}

TEST(ConfigTest, ACustomPipelineBecomesTheDefaultOfItsFormat) {
  const Config config = parse(R"(
    [[pipelines]]
    name = "studio"
    format = "h264_aac"
    languages = ["it"]
    audio_output = "dub"
    caption_output = ""
    stages = [
      {name = "video", source = "video", kind = "logo", cpu_us = 900, max_latency_ms = 80, parameters = {x = [1]}},
      {name = "dub", per_language = true, kind = "synthetic", work = {delay_ms = 5}}])");
  const SourceRate rate{.unit_interval = 20ms, .kbps = 100};
  const ChannelConfig channel = expand_request(
      {.name = "news", .format = MediaFormat::h264_aac, .rates = {rate, rate}}, config.policy.pipelines, 60s);
  ASSERT_EQ(channel.tracks.size(), 2);
  EXPECT_EQ(channel.tracks[0].stage.max_latency, 80ms);
  EXPECT_TRUE(channel.tracks[0].stage.privacy);
  EXPECT_THAT(channel.tracks[0].stage.parameters, HasSubstr("\"x\""));
  EXPECT_EQ(channel.tracks[1].name, "dub.it");
}

TEST(ConfigTest, ErrorsNameTheFileTheLineAndTheKey) {
  const std::pair<const char*, const char*> cases[] = {
      {"[cluster]\nretension_s = 5", "site.toml:2: cluster.retension_s: unknown key"},
      {"\n\n[clustre]", "site.toml:3: clustre: unknown key"},
      {"[cluster]\nretention_s = \"5\"", "site.toml:2: cluster.retention_s: expected a number"},
      {"[cluster]\nretention_s = nan", "site.toml:2: cluster.retention_s: expected a number"},
      {"[storage]\nsegment_size_mib = 500",
       "site.toml:2: storage.segment_size_mib: expected an integer from 1 to 128"},
      {"[links]\nsilence_timeout_ms = 60", "site.toml:2: links.silence_timeout_ms: must be at least twice"},
      {"[work.denoise]\ndecode_cpu_us = 1", "site.toml:2: work.denoise.decode_cpu_us: unknown key"},
      {"links = 3", "site.toml:1: links: expected a table"},
      {"\n[[pipelines]]\nname = \"p\"", "site.toml:2: pipelines[0]: "},
      {"[[pipelines]]\nname = \"p\"\n[[pipelines.stages]]\nname = \"s\"\nsource = \"text\"",
       R"(site.toml:5: pipelines[0].stages[0].source: expected "video" or "audio")"},
      {"\n[cluster", "site.toml:2: "},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse(test_case.first); }, ThrowsMessage<ConfigError>(HasSubstr(test_case.second)));
  }
}

TEST(ConfigTest, AnUnreadableFileIsAnError) {
  EXPECT_THAT([] { ConfigTable::parse_file("missing.toml"); },
              ThrowsMessage<ConfigError>(HasSubstr("missing.toml: cannot read")));
  EXPECT_THAT([] { ConfigTable::parse_file("."); }, ThrowsMessage<ConfigError>(HasSubstr("cannot read")));
}

}  // namespace
}  // namespace tracksplit
