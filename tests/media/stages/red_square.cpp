#include "media/stages/red_square.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tracksplit {

std::string format_square_graph(cv::Size size, int frame_rate) {
  return fmt::format(
      "nullsrc=s={}x{}:r={},format=yuv444p,geq=lum='90+60*mod(floor(X/2)+floor(Y/2),2)':cb=128:"
      "cr='128+92*between(X-mod(N,3)*50,4,31)*between(Y,6,33)'",
      size.width, size.height, frame_rate);
}

std::vector<SquareState> find_square_states(const ClipDirectory& clips, const std::vector<Unit>& units,
                                            cv::Size size) {
  std::string samples = clips.convert_video(units, "-vf setpts=N/TB -pix_fmt yuv444p -f rawvideo");
  const size_t plane_size = size.area();
  EXPECT_EQ(samples.size(), 3 * plane_size * units.size());
  std::vector<SquareState> states;
  for (size_t offset = 0; offset + 3 * plane_size <= samples.size(); offset += 3 * plane_size) {
    const cv::Mat luma(size, CV_8UC1, &samples[offset]);
    const cv::Mat is_red = cv::Mat(size, CV_8UC1, &samples[offset + 2 * plane_size]) > 180;
    const cv::Mat is_sharp = (luma < 100) | (luma > 140);
    if (cv::countNonZero(is_red) == 0) {
      states.push_back(SquareState::absent);
      continue;
    }
    EXPECT_GT(cv::countNonZero(is_sharp), size.area() / 2);
    const bool is_visible = cv::countNonZero(is_red & is_sharp) > cv::countNonZero(is_red) / 100;
    states.push_back(is_visible ? SquareState::visible : SquareState::blurred);
  }
  return states;
}

void install_example_model(const ClipDirectory& directory) {
  std::filesystem::create_symlink(EXAMPLE_DIRECTORY "/find_red.py",
                                  directory.get_path("tracksplit-stage-find_red"));
  setenv("PATH", fmt::format("{}:{}", STAGE_PROGRAM_DIRECTORY, getenv("PATH")).c_str(), 1);
}

}  // namespace tracksplit
