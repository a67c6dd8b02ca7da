#include "media_stage/face_detector.h"

#include <algorithm>
#include <opencv2/imgproc.hpp>

// The model is part of the program, so no installation can lack it.
asm(".pushsection .rodata\n.balign 16\nface_model_file: .incbin \"" FACE_MODEL_PATH "\"\n.popsection");
extern "C" const uint8_t face_model_file[];

namespace tracksplit {
namespace {

using Planes = std::array<cv::Mat, color_plane_count>;

/// The model predicts one face for each square of this many input pixels.
constexpr int cell_size = 4;
/// It halves its input five times.
constexpr int input_alignment = 32;
/// It finds faces of 12 to 100 input pixels. So the first level reduces 48 pixels to 12.8, and further
/// levels cover the faces that are too large for the previous one.
constexpr double default_scan_scale = 4.0 / 15;
constexpr int max_input_face_size = 100;
constexpr int level_size_ratio = 4;
constexpr double min_default_scan_size = 320;
constexpr float min_score = 0.15F;
constexpr int crop_size = 64;
constexpr int crop_face_size = 32;
/// A dark image is amplified towards this mean brightness.
constexpr double target_brightness = 0.43;
constexpr double max_gain = 6;

/// One cell of the model's first output. Points are in input pixels from the cell's center.
struct Prediction {
  cv::Point2f center;
  cv::Size2f size;
  cv::Point2f left_eye;
  cv::Point2f right_eye;
};

/// Runs `network` on planes of equal size, and returns the face of each cell with at least `min_score`.
/// `metered_luma` sets the gain.
std::vector<Face> predict_faces(NeuralNetwork& network, const Planes& planes, AVColorRange range,
                                const cv::Mat& metered_luma) {
  const float black_level = range == AVCOL_RANGE_JPEG ? 0 : 16;
  const double level_count = range == AVCOL_RANGE_JPEG ? 255 : 219;
  const double brightness = std::max(cv::mean(metered_luma)[0] - black_level, 1.0) / level_count;
  const double gain = std::clamp(target_brightness / brightness, 1.0, max_gain) * 255 / level_count;
  // BT.601, which is close enough to the other matrices for the model.
  const cv::Matx34f yuv_to_rgb(1, 0, 1.402F, -179.5F - black_level,        //
                               1, -0.344F, -0.714F, 135.4F - black_level,  //
                               1, 1.772F, 0, -226.8F - black_level);
  cv::Mat image;
  cv::merge(planes.data(), planes.size(), image);
  cv::transform(image, image, yuv_to_rgb * gain);
  image.convertTo(network.get_input()(cv::Rect({}, image.size())), CV_32F, 2.0 / 255, -1);

  const std::vector<cv::Mat>& outputs = network.run_inference();
  const cv::Mat_<float> logits = outputs.at(1);
  std::vector<Face> faces;
  for (int row = 0; row < logits.rows; ++row) {
    for (int column = 0; column < logits.cols; ++column) {
      const float score = 1 / (1 + std::exp(-logits(row, column)));
      if (score < min_score) continue;
      const auto& prediction = *outputs[0].ptr<Prediction>(row, column);
      const cv::Point2f eye_line = prediction.right_eye - prediction.left_eye;
      faces.push_back({.center = cv::Point2f(column + 0.5F, row + 0.5F) * cell_size + prediction.center,
                       .size = std::max<float>(prediction.size.width, cell_size),
                       .angle = std::atan2(eye_line.y, eye_line.x),
                       .score = score});
    }
  }
  return faces;
}

}  // namespace

bool Face::overlaps(const Face& other) const {
  const auto [smaller_size, larger_size] = std::minmax(size, other.size);
  return larger_size < 2 * smaller_size && cv::norm(center - other.center) < smaller_size / 2;
}

FaceDetector::FaceDetector(int scan_size)
    : scan_size_(scan_size), crop_network_(face_model_file, {crop_size, crop_size}) {
  // The node's cores are shared out by reservation, so OpenCV must not start a thread for each.
  cv::setNumThreads(0);
}

std::vector<Face> FaceDetector::scan_picture(const AVFrame& picture) {
  Planes planes{get_plane(picture, 0), get_plane(picture, 1), get_plane(picture, 2)};
  if (planes[0].size() != picture_size_) {
    picture_size_ = planes[0].size();
    create_scan_levels();
  }
  std::vector<Face> candidates;
  for (ScanLevel& level : scan_levels_) {
    for (cv::Mat& plane : planes) plane = reduce_plane(plane, level.size);
    const float scale = std::sqrt(static_cast<float>(picture_size_.area()) / level.size.area());
    for (Face& face : predict_faces(level.network, planes, picture.color_range, planes[0])) {
      face.center *= scale;
      face.size *= scale;
      candidates.push_back(face);
    }
  }
  std::ranges::sort(candidates, std::greater(), &Face::score);
  std::vector<Face> faces;
  for (const Face& candidate : candidates) {
    if (std::ranges::none_of(faces, [&](const Face& face) { return face.overlaps(candidate); }))
      faces.push_back(candidate);
  }
  return faces;
}

Face FaceDetector::examine_face(const AVFrame& picture, const Face& expected) {
  const float scale = expected.size / crop_face_size;
  const cv::Point2f right = cv::Point2f(std::cos(expected.angle), std::sin(expected.angle)) * scale;
  const cv::Point2f down(-right.y, right.x);
  const cv::Point2f origin = expected.center - (right + down) * (crop_size / 2);
  Planes planes;
  for (int index = 0; index < color_plane_count; ++index) {
    // Luma is sampled at twice the crop's size, against aliasing; the chroma planes have half its resolution.
    const int oversampling = index == 0 ? 2 : 1;
    const cv::Point2f start = origin * oversampling / 2;
    cv::warpAffine(get_plane(picture, index), planes[index],
                   cv::Matx23f(right.x / 2, down.x / 2, start.x, right.y / 2, down.y / 2, start.y),
                   cv::Size(crop_size, crop_size) * oversampling, cv::INTER_LINEAR | cv::WARP_INVERSE_MAP,
                   cv::BORDER_REPLICATE);
    planes[index] = reduce_plane(planes[index], {crop_size, crop_size});
  }
  const cv::Range middle(crop_size / 3, 2 * crop_size / 3);
  Face best = expected;
  best.score = 0;
  for (const Face& face :
       predict_faces(crop_network_, planes, picture.color_range, planes[0](middle, middle))) {
    const cv::Point2f center = origin + right * face.center.x + down * face.center.y;
    // A face further away is a neighbor.
    if (face.score <= best.score || cv::norm(center - expected.center) > expected.size * 0.6) continue;
    best = {.center = center,
            .size = face.size * scale,
            .angle = expected.angle + face.angle,
            .score = face.score};
  }
  return best;
}

void FaceDetector::create_scan_levels() {
  const double longer_side = std::max(picture_size_.width, picture_size_.height);
  const double scan_size =
      scan_size_ != 0 ? scan_size_ : std::max(longer_side * default_scan_scale, min_default_scan_size);
  scan_levels_.clear();
  for (double scale = std::min(scan_size / longer_side, 1.0);; scale /= level_size_ratio) {
    const cv::Size size(std::max(cvRound(picture_size_.width * scale), 1),
                        std::max(cvRound(picture_size_.height * scale), 1));
    const cv::Size input_size(cv::alignSize(size.width, input_alignment),
                              cv::alignSize(size.height, input_alignment));
    scan_levels_.push_back({.size = size, .network = NeuralNetwork(face_model_file, input_size)});
    if (std::min(size.width, size.height) <= max_input_face_size) return;
  }
}

}  // namespace tracksplit
