#include "media/stages/entry_detector.h"

#include <numbers>
#include <opencv2/imgproc.hpp>

namespace tracksplit {
namespace {

// journal/entering-faces.md has the measurements behind these values.
constexpr int cells_per_short_side = 90;
constexpr int min_cell_size = 4;
constexpr int min_cell_count = 16;
/// An entry is followed this many cells into the picture. By then the detector sees enough of any face.
constexpr int max_entry_width = 40;
/// Parts of the picture may move by this many cells, beyond the camera's shift, without being new.
constexpr int parallax_cell_count = 2;
constexpr double min_luma_change = 16;
constexpr double min_chroma_change = 5;
/// A larger share of changed cells is a cut, after which the face detector scans the whole picture.
constexpr double max_changed_share = 0.5;
constexpr int min_entry_height = 3;
/// An object is solid, whereas moving texture is new only in scattered cells.
constexpr double min_new_share = 0.25;
/// In cells per second. An object that is wider when it first touches the border has not come from outside.
constexpr int max_entry_speed = 240;
constexpr int padding_cell_count = 2;
constexpr Duration background_time_constant = 150ms;
/// An object that stops at the border is then left to the face detector.
constexpr Duration max_rest_duration = 1s;
/// After an object has reached max_entry_width, the face detector gets two further scans.
constexpr Duration max_crossing_duration = 300ms;

cv::Mat reduce_to_cells(const AVFrame& picture, cv::Size size) {
  std::array<cv::Mat, color_plane_count> planes;
  for (int index = 0; index < color_plane_count; ++index)
    planes[index] = reduce_plane(get_plane(picture, index), size);
  cv::Mat cells;
  cv::merge(planes.data(), planes.size(), cells);
  cells.convertTo(cells, CV_32F);
  return cells;
}

/// Skin of every tone is redder than grey. In backlight it is only slightly so.
cv::Mat find_possible_skin(const cv::Mat& cells) {
  cv::Mat is_reddish;
  cv::inRange(cells, cv::Scalar(0, 77, 132), cv::Scalar(255, 132, 180), is_reddish);
  cv::Mat is_dark;
  cv::inRange(cells, cv::Scalar(0, 112, 129.5), cv::Scalar(70, 144, 180), is_dark);
  return is_reddish | is_dark;
}

/// Returns `source` moved by `shift`, over `fill`.
cv::Mat shift_cells(const cv::Mat& source, cv::Point2d shift, const cv::Mat& fill) {
  cv::Mat result;
  const cv::Matx23d transform(1, 0, shift.x, 0, 1, shift.y);
  cv::warpAffine(source, result, transform, source.size(), cv::INTER_LINEAR, cv::BORDER_REPLICATE);
  cv::Mat is_revealed(source.size(), CV_8U, cv::Scalar(1));
  is_revealed(cv::Rect(shift, source.size()) & cv::Rect({}, source.size())) = 0;
  fill.copyTo(result, is_revealed);
  return result;
}

int count_changed_cells(const cv::Mat& first, const cv::Mat& second, double min_change) {
  return cv::countNonZero(cv::abs(first - second) > min_change);
}

cv::Rect add_padding(const cv::Rect& box) {
  const cv::Point padding(padding_cell_count, padding_cell_count);
  return {box.tl() - padding, box.br() + padding};
}

}  // namespace

std::vector<cv::RotatedRect> EntryDetector::find_entries(const AVFrame& picture, SourceTime timestamp) {
  const int cell_size =
      std::max(std::min(picture.width, picture.height) / cells_per_short_side, min_cell_size);
  const cv::Size size(picture.width / cell_size, picture.height / cell_size);
  if (std::min(size.width, size.height) < min_cell_count) return {};
  const cv::Mat cells = reduce_to_cells(picture, size);
  if (background_.size() != size) {
    background_ = cells.clone();
    cv::extractChannel(cells, luma_, 0);
    entries_.clear();
    timestamp_ = timestamp;
  }
  follow_camera(cells);
  update_entries(find_new_objects(cells), timestamp);
  update_background(cells, timestamp - std::exchange(timestamp_, timestamp));

  const cv::Size2f scale(1.0F * picture.width / size.width, 1.0F * picture.height / size.height);
  std::vector<cv::RotatedRect> ellipses;
  for (const Entry& entry : entries_) {
    const cv::Rect2f padded = add_padding(entry.box);
    const cv::Rect2f box(padded.x * scale.width, padded.y * scale.height, padded.width * scale.width,
                         padded.height * scale.height);
    // It passes through the corners.
    ellipses.emplace_back((box.tl() + box.br()) / 2, box.size() * std::numbers::sqrt2_v<float>, 0);
  }
  return ellipses;
}

void EntryDetector::follow_camera(const cv::Mat& cells) {
  const cv::Mat previous = std::exchange(luma_, cv::Mat());
  cv::extractChannel(cells, luma_, 0);
  // An entering object must not be taken for the scene.
  const cv::Range middle(cells.cols / 4, cells.cols * 3 / 4);
  cv::Mat window;
  cv::createHanningWindow(window, {middle.size(), cells.rows}, CV_32F);
  const cv::Point2d shift =
      cv::phaseCorrelate(previous.colRange(middle).mul(window), luma_.colRange(middle).mul(window));
  // The middle may also show a moving host in front of a fixed camera.
  const cv::Mat shifted = shift_cells(previous, shift, luma_);
  const bool has_moved = count_changed_cells(shifted, luma_, min_luma_change / 4) <
                         count_changed_cells(previous, luma_, min_luma_change / 4) / 2;
  if (has_moved) background_ = shift_cells(background_, shift, cells);
  if (entries_.empty() && count_changed_cells(has_moved ? shifted : previous, luma_, min_luma_change) >
                              max_changed_share * cells.total())
    background_ = cells.clone();
}

std::vector<cv::Rect> EntryDetector::find_new_objects(const cv::Mat& cells) const {
  std::vector<cv::Rect> boxes;
  const int width = std::min(max_entry_width, cells.cols / 2);
  for (const bool is_left : {true, false}) {
    const cv::Rect band(is_left ? 0 : cells.cols - width, 0, width, cells.rows);
    const cv::Scalar margin(min_luma_change, min_chroma_change, min_chroma_change);
    cv::Mat lower;
    cv::erode(background_(band), lower, {}, {-1, -1}, parallax_cell_count);
    cv::Mat upper;
    cv::dilate(background_(band), upper, {}, {-1, -1}, parallax_cell_count);
    cv::Mat is_known;
    cv::inRange(cells(band), cv::Mat(lower - margin), cv::Mat(upper + margin), is_known);
    const cv::Mat is_new = ~is_known;
    // Parts of an object may have the colour of the background.
    cv::Mat objects;
    cv::dilate(is_new, objects, {});
    cv::Mat labels;
    const int label_count = cv::connectedComponents(objects, labels);
    const cv::Mat is_new_skin = is_new & find_possible_skin(cells(band));
    for (int label = 1; label < label_count; ++label) {
      if (cv::countNonZero(labels.col(is_left ? 0 : width - 1) == label) == 0) continue;
      const cv::Rect skin = cv::boundingRect((labels == label) & is_new_skin);
      if (skin.height < min_entry_height || cv::countNonZero(is_new(skin)) < min_new_share * skin.area())
        continue;
      boxes.push_back((skin | cv::Rect(is_left ? 0 : width - 1, skin.y, 1, 1)) + band.tl());
    }
  }
  return boxes;
}

void EntryDetector::update_entries(const std::vector<cv::Rect>& boxes, SourceTime timestamp) {
  const int64_t max_first_width =
      padding_cell_count + max_entry_speed * std::min<Duration>(timestamp - timestamp_, 1s) / 1s;
  const std::vector<Entry> previous_entries = std::exchange(entries_, {});
  for (const cv::Rect& box : boxes) {
    const auto previous = std::ranges::find_if(
        previous_entries, [&](const Entry& entry) { return !(entry.box & box).empty(); });
    if (previous == previous_entries.end() && box.width > max_first_width) continue;
    Entry entry = previous != previous_entries.end() ? *previous : Entry{};
    entry.box = box;
    if (box.width > entry.max_width) entry = {box, box.width, timestamp};
    if (timestamp - entry.advance_time <=
        (box.width < max_entry_width ? max_rest_duration : max_crossing_duration))
      entries_.push_back(entry);
  }
}

void EntryDetector::update_background(const cv::Mat& cells, Duration interval) {
  cv::Mat is_background(cells.size(), CV_8U, cv::Scalar(1));
  for (const Entry& entry : entries_) is_background(add_padding(entry.box) & cv::Rect({}, cells.size())) = 0;
  cv::accumulateWeighted(cells, background_, std::min(1.0 * interval / background_time_constant, 1.0),
                         is_background);
}

}  // namespace tracksplit
