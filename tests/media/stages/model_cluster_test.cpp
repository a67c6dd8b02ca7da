// ffmpeg publishes to a cluster of real processes that runs the example model in lanes.

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "app/launcher/cluster.h"
#include "client/viewer.h"
#include "media/gateway/clip/ffmpeg_process.h"
#include "media/stages/red_square.h"

namespace tracksplit {
namespace {

/// The example pipeline without computation and with long deadlines, so that any machine keeps up.
std::string make_config_text() {
  return absl::StrReplaceAll(read_file(EXAMPLE_DIRECTORY "/find_red.toml"),
                             {{"max_latency_ms = 1500", "max_latency_ms = 5000\nparameters.model.cpu_ms = 0"},
                              {"max_latency_ms = 500", "max_latency_ms = 5000"}});
}

class ModelCluster : public testing::Test {
 protected:
  bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop.now() + 120s;
    bool is_met = false;
    const PeriodicTimer timer(loop, 20ms, [&] {
      is_met = condition();
      if (is_met || loop.now() > deadline) loop.stop();
    });
    loop.run();
    return is_met;
  }

  bool wait_for_analysed_frames(size_t count) {
    analysed_count = 0;
    return run_until([&] { return analysed_count >= count; });
  }

  void record_bundle(const Bundle& bundle) {
    for (const OutputUnit& frame : bundle.video.frames) {
      if (!frame.unit.payload.empty()) frames.push_back(frame.unit);
      const bool is_marked = frame.unit.has_flag(unit_flags::fallback | unit_flags::repeated);
      analysed_count = is_marked ? 0 : analysed_count + 1;
    }
  }

  /// Returns the processor of each lane that has one.
  static std::vector<std::string> list_lane_holders(const Cluster& cluster) {
    std::vector<std::string> holders;
    for (nlohmann::json& status : query_statuses(cluster.get_nodes(Role::merger), "shop")) {
      nlohmann::json& channel = status["channels"][0];
      if (channel["state"] != "leader") continue;
      for (const nlohmann::json& track : channel["tracks"]) {
        if (track.at("name").get<std::string>().starts_with("detect#") && !track.at("processor").is_null())
          holders.push_back(track.at("processor"));
      }
    }
    return holders;
  }

  const ClipDirectory clips;
  EventLoop loop;
  std::vector<Unit> frames;
  /// Since the last marked frame, so that it grows only while every lane works.
  size_t analysed_count = 0;
};

TEST_F(ModelCluster, BlursEveryShownFrameWhileALaneLosesItsProcessor) {
  install_example_model(clips);
  Cluster cluster(
      {.executable = STAGE_PROGRAM_DIRECTORY "/tracksplit",
       .config_text = make_config_text(),
       .node_counts = {{Role::coordinator, 1},
                       {Role::ingest, 1},
                       {Role::merger, 3},
                       {Role::video_processor, 4},
                       {Role::audio_processor, 2},
                       {Role::edge, 1}},
       .processor_cores = 2,
       .extra_arguments = {{Role::video_processor, {"--stage-directory", clips.get_path("").string()}}},
       .enable_gateways = true});
  ASSERT_TRUE(cluster.wait_until_ready());
  const Viewer viewer(
      loop,
      {.addresses = cluster.get_client_addresses(Role::edge),
       .channel = "shop",
       .language = "en",
       .cursor = Cursor{},
       .wait_for_channel = true},
      {.on_bundle = [this](const Bundle& bundle) { record_bundle(bundle); },
       .on_finished = [](const std::optional<Error>&) { ADD_FAILURE() << "the channel has ended"; }});
  const cv::Size size(160, 90);
  const FfmpegProcess encoder(fmt::format(
      "-re -f lavfi -i {} -re -f lavfi -i sine=r=48000 -t 500 -pix_fmt yuv420p -c:v libx264 -preset "
      "ultrafast -crf 12 "
      "-g 10 -bf 1 -threads 1 -c:a aac -f flv rtmp://{}/live/shop",
      format_square_graph(size, 10), cluster.get_node("ingest-0").other_addresses.at("--rtmp-listen")));

  ASSERT_TRUE(wait_for_analysed_frames(10));
  std::vector<std::string> holders;
  ASSERT_TRUE(run_until([&] { return (holders = list_lane_holders(cluster)).size() >= 3; }));
  const std::string killed_node = holders.front();
  const size_t lane_count = holders.size();
  cluster.kill_nodes({killed_node});
  ASSERT_TRUE(run_until([&] {
    holders = list_lane_holders(cluster);
    return holders.size() >= lane_count && std::ranges::count(holders, killed_node) == 0;
  }));
  ASSERT_TRUE(wait_for_analysed_frames(25));

  const std::vector<SquareState> states = find_square_states(clips, frames, size);
  for (size_t index = 0; index < states.size(); ++index) {
    if (states[index] == SquareState::absent && frames.at(index).has_flag(unit_flags::repeated)) continue;
    EXPECT_EQ(states[index], SquareState::blurred) << index;
  }
  EXPECT_THAT(cluster.take_unexpected_exits(), testing::IsEmpty());
}

}  // namespace
}  // namespace tracksplit
