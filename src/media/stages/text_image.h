#pragma once

#include <opencv2/core.hpp>
#include <string>

namespace tracksplit {

/// Throws std::invalid_argument, which names `key`, unless `text` has at most 200 characters and the
/// installed fonts have all of them. `text` is UTF-8.
void check_text(const std::string& key, const std::string& text);

/// Returns `text` in white on a black box, as BGRA. It is plain text in any script, and is wrapped to fit
/// `max_width`. Sizes are in pixels.
cv::Mat render_text(const std::string& text, int font_size, int max_width);

}  // namespace tracksplit
