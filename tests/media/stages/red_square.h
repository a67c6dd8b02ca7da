#pragma once

// A scene for the example model: a checkerboard on which a red square jumps in every frame.

#include <opencv2/core.hpp>

#include "media/stages/clip.h"

namespace tracksplit {

enum class SquareState : uint8_t { blurred, visible, absent };

/// Returns a graph for ffmpeg's lavfi input. `size` is at least 160x90.
std::string format_square_graph(cv::Size size, int frame_rate);
/// Decodes `units`. Fails the test if a picture with the square is blurred far from it.
std::vector<SquareState> find_square_states(const ClipDirectory& clips, const std::vector<Unit>& units,
                                            cv::Size size);
/// Installs the example model in `directory` as the stage `find_red`, and adds tracksplit-analyser to PATH.
void install_example_model(const ClipDirectory& directory);

}  // namespace tracksplit
