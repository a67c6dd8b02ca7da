#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <set>
#include <sstream>

#include "adapters/stage/media_stage_configs.h"
#include "channel/merge/merge_state.h"
#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/pipelines/request_expansion.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

PipelineStage& get_stage(PipelineConfig& pipeline, const std::string& name) {
  return *std::ranges::find(pipeline.stages, name, &PipelineStage::name);
}

ChannelConfig expand_pipeline(const PipelineConfig& pipeline, std::vector<std::string> languages = {}) {
  validate_pipeline(pipeline);
  ChannelRequest request = make_request("news");
  request.format = pipeline.format;
  request.languages = std::move(languages);
  request.rates.video = {};
  return expand_request(request, {pipeline}, 30s);
}

std::vector<std::string> list_languages(const ChannelConfig& config) {
  std::vector<std::string> languages;
  languages.reserve(config.outputs.size());
  for (const OutputConfig& output : config.outputs) languages.push_back(output.language);
  return languages;
}

TEST(PrivacyTest, PrivateStageHasNoOutputInALanguageThatItDoesNotSupport) {
  PipelineConfig pipeline = make_synthetic_pipeline();
  get_stage(pipeline, "translate").config.privacy = true;
  get_stage(pipeline, "translate").supported_languages = {"es", "de"};
  EXPECT_THAT(list_languages(expand_pipeline(pipeline)), ElementsAre("es", "de"));
  EXPECT_THAT(list_languages(expand_pipeline(pipeline, {"fr", "de"})), ElementsAre("de"));
  EXPECT_THAT(
      [&] {
        expand_pipeline(pipeline, {"es", "it"});
      },
      ThrowsMessage<std::invalid_argument>(HasSubstr("language \"it\" is not in the supported")));
  EXPECT_THROW(expand_pipeline(pipeline, {"fr", "ja"}), std::invalid_argument);
}

TEST(PrivacyTest, DefaultOriginalOutputAndOtherLanguagesNeedAPrivateStageBeforeTheRecognizer) {
  for (const std::string private_stage : {"denoise", "transcribe", "translate"}) {
    PipelineConfig pipeline = make_media_pipeline();
    pipeline.original_output = "";
    get_stage(pipeline, "transcribe").input = "denoise";
    get_stage(pipeline, private_stage).config.privacy = true;
    add_default_original_output(pipeline);
    pipeline.languages = {"es", "en"};
    EXPECT_EQ(list_languages(expand_pipeline(pipeline)).size(), private_stage == "denoise" ? 3 : 1);
  }
}

TEST(PrivacyTest, CaptionStageHasNoTrackInALanguageThatItDoesNotSupport) {
  PipelineConfig pipeline = make_synthetic_pipeline();
  get_stage(pipeline, "captions").is_per_language = true;
  get_stage(pipeline, "captions").supported_languages = {"fr"};
  const ChannelConfig config = expand_pipeline(pipeline, {"es", "fr"});
  EXPECT_EQ(config.outputs.at(0).caption_track, std::nullopt);
  EXPECT_EQ(config.tracks.at(config.outputs.at(1).caption_track.value()).name, "captions.fr");
  EXPECT_EQ(config.tracks.at(config.outputs.at(1).audio_track).name, "translate.fr");
}

PipelineConfig generate_pipeline(std::mt19937& random) {
  PipelineConfig pipeline{.name = "random",
                          .languages = {"en", "es", "fr"},
                          .stages = {{.name = "video", .source = Source::video, .config = {.kind = "video"}}},
                          .source_language = "en"};
  const auto draw_stage_name = [&] {
    const size_t index = random() % pipeline.stages.size();
    return index == 0 ? "" : pipeline.stages[index].name;
  };
  for (size_t count = 2 + random() % 5; count > 0; --count) {
    PipelineStage stage{.name = "stage" + std::to_string(count),
                        .input = draw_stage_name(),
                        .config = {.kind = random() % 3 == 0 ? std::string(transcribe_stage_kind) : "model",
                                   .privacy = random() % 3 == 0}};
    const PipelineStage* input = find_stage(pipeline, stage.input);
    stage.is_per_language = random() % 3 == 0 || (input != nullptr && input->is_per_language);
    for (const std::string& language : pipeline.languages) {
      if (stage.is_per_language && random() % 2 == 0) stage.supported_languages.push_back(language);
    }
    pipeline.stages.push_back(std::move(stage));
  }
  pipeline.audio_output = draw_stage_name();
  pipeline.caption_output = draw_stage_name();
  pipeline.subtitle_output = random() % 2 == 0 ? draw_stage_name() : "";
  pipeline.original_output = random() % 2 == 0 ? draw_stage_name() : "";
  return pipeline;
}

/// Publishes packets with the payload "source;", of which a third fall back on each track. Each stage has
/// state: its result lists every distinct input that it has had, with its own name after each.
std::vector<Release> run_channel(const ChannelConfig& config, std::mt19937& random) {
  MergeState state(config);
  std::vector<Release> releases;
  std::vector<std::set<std::string>> histories(config.tracks.size());
  const Epoch epoch{Term{1}, 1};
  for (Position position{}; position < Position{12}; ++position) {
    state.apply_record(UnitRecord{position,
                                  {.source = Source::audio,
                                   .timestamp = SourceTime(20ms * static_cast<int>(to_integer(position))),
                                   .duration_us = 20'000,
                                   .payload = Bytes::copy_from(std::string_view("source;"))}},
                       releases);
    for (size_t index = video_track + 1; index < config.tracks.size(); ++index) {
      const TrackConfig& track = config.tracks[index];
      DecisionRecord decision{.track = static_cast<TrackIndex>(index), .position = position};
      const Bytes input = state.get_buffers().get_input(index, position).payload;
      std::istringstream paths{std::string(input.as_text())};
      for (std::string path; std::getline(paths, path, ';');) {
        if (path.starts_with("source"))
          histories[index].insert(path + '>' + track.name.substr(0, track.name.find('.')) + ';');
      }
      if (random() % 3 == 0) {
        decision.fallback_reason = FallbackReason::deadline;
      } else {
        state.apply_record(GrantRecord{decision.track, epoch, NodeId{1}, position}, releases);
        decision.epoch = epoch;
        decision.payload = track.stage.kind == untranslated_stage_kind
                               ? input
                               : Bytes::copy_from(fmt::format("{}", fmt::join(histories[index], "")));
      }
      state.apply_record(decision, releases);
    }
  }
  state.apply_record(EndRecord{}, releases);
  return releases;
}

/// Whether the audio that has passed the stages in `path` has passed every private one of the chain that ends
/// in `last_stage`. The chain's stages after a private one are private too.
bool has_passed_private_stages(const PipelineConfig& pipeline, const std::string& last_stage,
                               const std::string& path) {
  bool has_skipped_stage = false;
  for (const PipelineStage* stage = find_stage(pipeline, last_stage); stage != nullptr;
       stage = find_stage(pipeline, stage->input)) {
    has_skipped_stage |= path.find('>' + stage->name) == std::string::npos;
    if (has_skipped_stage && stage->config.privacy) return false;
  }
  return true;
}

/// Checks each path in `unit`, which `stage_name` has output. Returns their number.
size_t check_paths(const PipelineConfig& pipeline, const ChannelConfig& config, const std::string& stage_name,
                   std::optional<TrackIndex> track, const Unit& unit) {
  // A track may read the original output in place of its stage's input, and is then only as private as that.
  bool reads_original = false;
  for (; track; track = config.tracks[*track].input)
    reads_original |= config.tracks[*track].name == pipeline.original_output;
  size_t path_count = 0;
  std::istringstream paths{std::string(unit.payload.as_text())};
  for (std::string path; std::getline(paths, path, ';'); ++path_count) {
    EXPECT_TRUE(has_passed_private_stages(pipeline, stage_name, path) ||
                (reads_original && has_passed_private_stages(pipeline, pipeline.original_output, path)))
        << "stage=" << stage_name << " path=" << path;
  }
  return path_count;
}

TEST(PrivacyTest, NoViewerGetsAnythingThatHasBypassedAPrivateStage) {
  size_t path_count = 0;
  size_t withheld_count = 0;
  for (uint32_t seed = 0; seed < 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const PipelineConfig pipeline = generate_pipeline(random);
    std::vector<std::string> languages{"es", "fr", "it", "en"};
    languages.resize(random() % 5);
    ChannelConfig config;
    try {
      config = expand_pipeline(pipeline, languages);
    } catch (const std::invalid_argument&) {
      continue;
    }
    for (const Release& release : run_channel(config, random)) {
      const auto* part = std::get_if<AudioRelease>(&release);
      if (part == nullptr) continue;
      const OutputConfig& output = config.outputs[part->output_index];
      const std::string& audio_stage =
          output.language == original_language ? pipeline.original_output : pipeline.audio_output;
      for (const OutputUnit& packet : part->audio.packets) {
        path_count += check_paths(pipeline, config, audio_stage, output.audio_track, packet.unit);
        withheld_count += packet.unit.has_flag(unit_flags::withheld) ? 1 : 0;
      }
      for (const OutputUnit& caption : part->audio.captions) {
        const TrackConfig& track = config.tracks[output.caption_track.value()];
        EXPECT_THAT(track.stage.kind, Not(untranslated_stage_kind));
        path_count += check_paths(pipeline, config, track.name.substr(0, track.name.find('.')),
                                  output.caption_track, caption.unit);
      }
    }
  }
  EXPECT_GT(path_count, 10'000);
  EXPECT_GT(withheld_count, 1000);
}

}  // namespace
}  // namespace tracksplit
