#include <boost/algorithm/string/replace.hpp>

#include "media/gateway/gateway_fixture.h"

namespace tracksplit {
namespace {

/// Returns the arguments of the first ffmpeg command in docs/integrating/encoders.md, without shell syntax.
std::string read_documented_arguments() {
  const std::string page = read_file(DATA_DIRECTORY "/../../../docs/integrating/encoders.md");
  constexpr std::string_view prefix = "```sh\nffmpeg ";
  const size_t start = page.find(prefix) + prefix.size();
  std::string arguments = page.substr(start, page.find("```", start) - start);
  std::erase_if(arguments, [](char character) { return character == '\\' || character == '\''; });
  return arguments;
}

// ffmpeg runs without the preloaded library, and may then drop its last packets at exit. The test therefore
// checks only the start of the clip.
TEST_F(MediaGatewayTest, DocumentedSrtCommandPublishesWithPlainFfmpeg) {
  const TemporaryFile input;
  ASSERT_EQ(
      FfmpegProcess(format_clip_arguments({.duration_s = 8, .is_real_time = false}, input.path)).get_errors(),
      "");
  std::string arguments = read_documented_arguments();
  ASSERT_THAT(arguments,
              testing::AllOf(testing::HasSubstr("talk.mp4"), testing::HasSubstr("127.0.0.1:9000")));
  boost::replace_first(arguments, "talk.mp4", input.path);
  boost::replace_first(arguments, "127.0.0.1:9000", get_gateway().get_srt_address());

  const FfmpegProcess encoder(arguments, /*preloaded_library=*/"");
  ASSERT_TRUE(run_until([&] { return units.video.size() >= 90 && units.audio.size() >= 140; }));
  EXPECT_EQ(request.channel.name, "talk");
  const ClipAnalysis analysis = analyze_clip(units);
  EXPECT_EQ(analysis.errors, "");
  EXPECT_THAT(analysis.flash_times, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(analysis.beep_times, testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace tracksplit
