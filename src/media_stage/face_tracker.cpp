#include "media_stage/face_tracker.h"

#include <algorithm>
#include <numbers>
#include <utility>

namespace tracksplit {
namespace {

// journal/face-detector.md has the measurements behind these values.
constexpr float confirmation_score = 0.5F;
constexpr float min_sighting_score = 0.3F;
/// Per picture, and again per scan. It bounds the cost of a crowd, whose other faces follow the scans.
constexpr size_t max_examination_count = 12;
/// The ellipse from the hairline to below the chin, in face sizes.
constexpr float region_width = 1.3F;
constexpr float region_height = 1.55F;
constexpr float region_rise = 0.1F;
/// The error of a position, in pixels.
constexpr float region_margin = 4;
/// In face sizes, by the end of the hold time.
constexpr float max_region_growth = 0.6F;
/// In face sizes. A face that appears this near to one that was just lost is the same face.
constexpr float max_step = 2;

}  // namespace

void FaceTracker::Track::record_sighting(const Face& sighting, SourceTime timestamp) {
  step = sighting.center - face.center;
  face = sighting;
  sighting_time = timestamp;
  is_confirmed |= sighting.score >= confirmation_score;
}

FaceTracker::FaceTracker(StageParameters& parameters)
    : detector_(parameters.take_integer("detection_size", 0, 0, 1920)),
      scan_interval_(parameters.take_integer("detection_interval_ms", 90, 0, 500) * 1ms) {}

std::vector<cv::RotatedRect> FaceTracker::locate_faces(const AVFrame& picture, SourceTime timestamp) {
  previous_timestamp_ = std::exchange(timestamp_, timestamp);
  rescale_tracks({picture.width, picture.height});
  follow_tracks(picture);
  if (change_detector_.detect_abrupt_change(get_plane(picture, 0)) ||
      timestamp - scan_time_ >= scan_interval_ ||
      std::ranges::any_of(tracks_, [this](const Track& track) { return is_newly_lost(track); })) {
    scan_for_faces(picture);
  }
  erase_ended_tracks();

  std::vector<cv::RotatedRect> regions;
  for (const Track& track : tracks_) {
    if (!track.is_confirmed) continue;
    const Face& face = track.face;
    const float age = 1.0F * (timestamp - track.sighting_time) / hold_time;
    const float padding = 2 * region_margin + face.size * max_region_growth * std::sqrt(std::abs(age));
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
    if (track.sighting_time == previous_timestamp_) expected.center += track.step;
    const Face face = detector_.examine_face(picture, expected);
    track.examination_time = timestamp_;
    if (face.score >= min_sighting_score) track.record_sighting(face, timestamp_);
  }
}

void FaceTracker::scan_for_faces(const AVFrame& picture) {
  scan_time_ = timestamp_;
  size_t examination_count = 0;
  for (Face& face : detector_.scan_picture(picture)) {
    const auto is_better_sighting = [&](const Track& track) {
      return track.sighting_time == timestamp_ && track.face.overlaps(face) &&
             track.face.score >= std::min(face.score, confirmation_score);
    };
    if (std::ranges::any_of(tracks_, is_better_sighting)) continue;
    // The first examination corrects the position and the angle for the second.
    Face examined = face;
    for (int pass = 0; pass < 2 && examined.score > 0 && examination_count < max_examination_count; ++pass) {
      examined = detector_.examine_face(picture, examined);
      ++examination_count;
      if (examined.score > face.score) face = examined;
    }
    if (face.score >= min_sighting_score) add_sighting(face);
  }
}

void FaceTracker::add_sighting(const Face& face) {
  auto match = std::ranges::find_if(tracks_, [&](const Track& track) { return track.face.overlaps(face); });
  if (match == tracks_.end() && face.score >= confirmation_score) {
    match = std::ranges::find_if(tracks_, [&](const Track& track) {
      return is_newly_lost(track) &&
             cv::norm(track.face.center - face.center) < max_step * std::min(track.face.size, face.size);
    });
  }
  (match != tracks_.end() ? *match : tracks_.emplace_back(Track{.face = face}))
      .record_sighting(face, timestamp_);
}

bool FaceTracker::is_newly_lost(const Track& track) const {
  return track.is_confirmed && track.sighting_time == previous_timestamp_ &&
         track.examination_time == timestamp_;
}

void FaceTracker::erase_ended_tracks() {
  std::ranges::stable_sort(tracks_, std::greater(), [](const Track& track) {
    return std::tuple(track.is_confirmed, track.sighting_time, track.face.score);
  });
  for (const Track& track : std::exchange(tracks_, {})) {
    const bool is_duplicate =
        std::ranges::any_of(tracks_, [&](const Track& other) { return other.face.overlaps(track.face); });
    if (!is_duplicate && timestamp_ - track.sighting_time <= (track.is_confirmed ? hold_time : 0us))
      tracks_.push_back(track);
  }
}

}  // namespace tracksplit
