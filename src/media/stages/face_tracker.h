#pragma once

#include "base/core/time.h"
#include "media/stages/change_detector.h"
#include "media/stages/entry_detector.h"
#include "media/stages/face_detector.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

/// Follows each known face in every picture. It scans the whole picture for new ones at an interval, and a
/// region at once when that changes abruptly or a face is lost there.
class FaceTracker {
 public:
  /// A lost face is assumed to stay near its last position for this long.
  static constexpr Duration hold_time = 600ms;

  explicit FaceTracker(StageParameters& parameters);

  /// Returns the ellipses that cover the faces of a YUV420P picture, and what may be a face that is entering
  /// it. Timestamps must increase.
  std::vector<cv::RotatedRect> locate_faces(const AVFrame& picture, SourceTime timestamp);

 private:
  struct Track {
    /// As last seen, at `last_detection_time`.
    Face face;
    SourceTime last_detection_time;
    SourceTime examination_time = SourceTime::min();
    /// The movement between the last two sightings.
    cv::Point2f step;
    /// An unconfirmed track is a candidate, which is followed but not reported.
    bool is_confirmed = false;
  };

  /// Moves the tracks to where they are in a picture of `size`.
  void rescale_tracks(cv::Size size);
  void follow_tracks(const AVFrame& picture);
  void scan_for_faces(const AVFrame& picture, bool has_new_size);
  /// Returns windows that cover the abrupt changes and the newly lost faces.
  std::vector<cv::Rect> select_windows(std::vector<cv::Point> changes) const;
  void examine_proposals(const AVFrame& picture, const std::vector<Face>& proposals, int max_rejection_count);
  /// Repeats the examination, at the corrected position, size and angle, while that raises the score.
  Face refine_face(const AVFrame& picture, Face face);
  /// Returns the track that `face` continues, or a new one.
  Track& select_track(const Face& face);
  /// Returns whether `track` is confirmed.
  bool record_detection(const AVFrame& picture, const Face& face, Track& track);
  /// The track's face was in the previous picture and has not been found in this one.
  bool is_newly_lost(const Track& track) const;
  void erase_ended_tracks();

  FaceDetector detector_;
  const Duration scan_interval_;
  ChangeDetector change_detector_;
  EntryDetector entry_detector_;
  cv::Size picture_size_;
  SourceTime timestamp_ = SourceTime::min();
  SourceTime previous_timestamp_;
  SourceTime scan_time_;
  /// Full scans ahead of the interval are limited by a token bucket, which is full again at this time.
  SourceTime early_scan_refill_time_ = SourceTime::min();
  std::vector<Track> tracks_;
};

}  // namespace tracksplit
