#include "media/stages/face_tracker.h"

#include <algorithm>
#include <numbers>
#include <utility>

namespace tracksplit {
namespace {

// journal/face-detector.md has the measurements behind these values.
constexpr float confident_detection_score = 0.6F;
constexpr float min_detection_score = 0.3F;
/// For a small, dark face a scan is as reliable as a crop, so this score of its proposal confirms it.
constexpr float dark_confirming_scan_score = 0.25F;
constexpr float min_refinable_score = 0.08F;
constexpr float min_refinement_gain = 0.05F;
/// A scan ends when it has rejected this many more proposals than it has confirmed.
constexpr int periodic_rejection_count = 5;
constexpr int early_rejection_count = 16;
constexpr int window_rejection_count = 2;
/// A larger change, such as a cut, gets an early scan of the whole picture.
constexpr size_t max_window_count = 4;
/// Limits the rate of early scans, so that flashing lights cannot make every picture cost a full scan.
constexpr Duration mean_early_scan_interval = 300ms;
constexpr int early_scan_burst_size = 3;
/// Of known faces, per picture. It bounds the cost of a crowd, whose other faces follow the scans.
constexpr size_t max_examination_count = 12;
/// The ellipse from the hairline to below the chin, in face sizes.
constexpr float region_width = 1.3F;
constexpr float region_height = 1.55F;
constexpr float region_rise = 0.1F;
/// The error of a position, in pixels.
constexpr float region_margin = 4;
constexpr float dark_region_margin = 10;
/// In face sizes, by the end of the hold time.
constexpr float max_region_growth = 0.6F;
/// In face sizes. A face that appears this near to one that was just lost is the same face.
constexpr float max_step = 2;

}  // namespace

FaceTracker::FaceTracker(StageParameters& parameters)
    : detector_(parameters.take_integer("detection_size", 0, 0, 1920)),
      scan_interval_(parameters.take_integer("detection_interval_ms", 130, 0, 500) * 1ms) {}

std::vector<cv::RotatedRect> FaceTracker::locate_faces(const AVFrame& picture, SourceTime timestamp) {
  previous_timestamp_ = std::exchange(timestamp_, timestamp);
  const cv::Size size(picture.width, picture.height);
  const bool has_new_size = size != picture_size_;
  if (has_new_size) rescale_tracks(size);
  follow_tracks(picture);
  scan_for_faces(picture, has_new_size);
  erase_ended_tracks();

  std::vector<cv::RotatedRect> regions = entry_detector_.find_entries(picture, timestamp);
  for (const Track& track : tracks_) {
    if (!track.is_confirmed) continue;
    const Face& face = track.face;
    const float age = 1.0F * (timestamp - track.last_detection_time) / hold_time;
    const float margin = face.is_small_and_dark() ? dark_region_margin : region_margin;
    const float padding = 2 * margin + face.size * max_region_growth * std::sqrt(std::abs(age));
    const cv::Point2f up(std::sin(face.angle), -std::cos(face.angle));
    regions.emplace_back(face.center + up * face.size * region_rise,
                         cv::Size2f(face.size * region_width + padding, face.size * region_height + padding),
                         face.angle * 180 / std::numbers::pi_v<float>);
  }
  return regions;
}

void FaceTracker::rescale_tracks(cv::Size size) {
  for (Track& track : tracks_) {
    const cv::Point2f scale(1.0F * size.width / picture_size_.width,
                            1.0F * size.height / picture_size_.height);
    track.face.center = {track.face.center.x * scale.x, track.face.center.y * scale.y};
    track.face.size *= std::max(scale.x, scale.y);
  }
  picture_size_ = size;
}

void FaceTracker::follow_tracks(const AVFrame& picture) {
  std::ranges::stable_sort(
      tracks_, {}, [](const Track& track) { return std::pair(!track.is_confirmed, track.examination_time); });
  for (Track& track : std::span(tracks_).first(std::min(tracks_.size(), max_examination_count))) {
    Face expected = track.face;
    if (track.last_detection_time == previous_timestamp_) expected.center += track.step;
    Face face = detector_.examine_face(picture, expected);
    // A face that has left the middle of the crop gets a low score and an inexact position.
    if (cv::norm(face.center - expected.center) > expected.size / 4) face = refine_face(picture, face);
    track.examination_time = timestamp_;
    if (face.score >= min_detection_score) record_detection(picture, face, track);
  }
}

void FaceTracker::scan_for_faces(const AVFrame& picture, bool has_new_size) {
  std::vector<cv::Rect> windows = select_windows(change_detector_.find_abrupt_changes(get_plane(picture, 0)));
  const bool is_early = has_new_size || (windows.size() > max_window_count &&
                                         early_scan_refill_time_ < timestamp_ + (early_scan_burst_size - 1) *
                                                                                    mean_early_scan_interval);
  if (is_early) {
    early_scan_refill_time_ = std::max(early_scan_refill_time_, timestamp_) + mean_early_scan_interval;
    windows.clear();
  }
  if (is_early || timestamp_ - scan_time_ >= scan_interval_) {
    scan_time_ = timestamp_;
    examine_proposals(picture, detector_.scan_picture(picture),
                      is_early ? early_rejection_count : periodic_rejection_count);
  }
  for (const cv::Rect& window : std::span(windows).first(std::min(windows.size(), max_window_count)))
    examine_proposals(picture, detector_.scan_window(picture, window), window_rejection_count);
}

std::vector<cv::Rect> FaceTracker::select_windows(std::vector<cv::Point> changes) const {
  for (const Track& track : tracks_) {
    if (is_newly_lost(track)) changes.insert(changes.begin(), track.face.center + track.step);
  }
  std::vector<cv::Rect> windows;
  while (!changes.empty()) {
    const cv::Point first = changes.front();
    const int reach = detector_.get_window(first).width * 2 / 5;
    std::vector<cv::Point> group;
    std::erase_if(changes, [&](cv::Point change) {
      const bool is_near = std::max(std::abs(change.x - first.x), std::abs(change.y - first.y)) <= reach;
      if (is_near) group.push_back(change);
      return is_near;
    });
    const cv::Scalar center = cv::mean(group);
    windows.push_back(detector_.get_window(cv::Point2d(center[0], center[1])));
  }
  return windows;
}

void FaceTracker::examine_proposals(const AVFrame& picture, const std::vector<Face>& proposals,
                                    int max_rejection_count) {
  int rejection_count = 0;
  for (const Face& proposal : proposals) {
    const auto contains_proposal = [&](const Track& track) {
      if (track.last_detection_time != timestamp_) return false;
      return track.face.overlaps(proposal) ||
             (track.is_confirmed && proposal.size < track.face.size &&
              cv::norm(track.face.center - proposal.center) < track.face.size / 3);
    };
    if (std::ranges::any_of(tracks_, contains_proposal)) continue;
    const Face face = refine_face(picture, detector_.examine_face(picture, proposal));
    bool is_confirmed = false;
    if (face.score >= min_detection_score) {
      Track& track = select_track(face);
      track.is_confirmed |=
          face.is_small_and_dark() && proposal.is_dark && proposal.score >= dark_confirming_scan_score;
      is_confirmed = record_detection(picture, face, track);
    }
    rejection_count += is_confirmed ? -1 : 1;
    if (rejection_count == max_rejection_count) return;
  }
}

Face FaceTracker::refine_face(const AVFrame& picture, Face face) {
  while (face.score >= min_refinable_score) {
    const Face next = detector_.examine_face(picture, face);
    if (next.score < face.score + min_refinement_gain) break;
    face = next;
  }
  return face;
}

FaceTracker::Track& FaceTracker::select_track(const Face& face) {
  auto match = std::ranges::find_if(tracks_, [&](const Track& track) { return track.face.overlaps(face); });
  if (match == tracks_.end()) {
    match = std::ranges::find_if(tracks_, [&](const Track& track) {
      const bool is_confident = face.score >= confident_detection_score ||
                                (face.is_small_and_dark() && track.face.is_small_and_dark());
      return is_confident && is_newly_lost(track) &&
             cv::norm(track.face.center - face.center) < max_step * std::min(track.face.size, face.size);
    });
  }
  return match != tracks_.end() ? *match : tracks_.emplace_back(Track{.face = face});
}

bool FaceTracker::record_detection(const AVFrame& picture, const Face& face, Track& track) {
  track.step = face.center - track.face.center;
  track.face = face;
  track.last_detection_time = timestamp_;
  track.is_confirmed = track.is_confirmed || detector_.confirm_face(picture, face);
  return track.is_confirmed;
}

bool FaceTracker::is_newly_lost(const Track& track) const {
  return track.is_confirmed && track.last_detection_time == previous_timestamp_ &&
         track.examination_time == timestamp_;
}

void FaceTracker::erase_ended_tracks() {
  std::ranges::stable_sort(tracks_, std::greater(), [](const Track& track) {
    return std::tuple(track.is_confirmed, track.last_detection_time, track.face.score);
  });
  for (const Track& track : std::exchange(tracks_, {})) {
    const bool is_duplicate =
        std::ranges::any_of(tracks_, [&](const Track& other) { return other.face.overlaps(track.face); });
    if (!is_duplicate && timestamp_ - track.last_detection_time <= (track.is_confirmed ? hold_time : 0us))
      tracks_.push_back(track);
  }
}

}  // namespace tracksplit
