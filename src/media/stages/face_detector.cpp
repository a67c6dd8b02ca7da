#include "media/stages/face_detector.h"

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
/// The model halves its input five times.
constexpr int input_alignment = 32;
/// The model finds faces of 12 to 100 input pixels. So the first level reduces 48 pixels to 12.8, and further
/// levels cover the faces that are too large for the previous one.
constexpr double default_scan_scale = 4.0 / 15;
constexpr int max_input_face_size = 100;
constexpr int level_size_ratio = 4;
constexpr double min_default_scan_size = 320;
constexpr float min_score = 0.03F;
/// The whole model rejects a small face that has no body under it, such as an inset or a photograph. So the
/// first level runs without the coarsest features, and proposes more than it should. Large faces are left to
/// the further levels, where a needless blur would cover much of the picture.
constexpr int max_small_face_size = 72;
constexpr float min_large_face_score = 0.2F;
constexpr size_t max_proposal_count = 200;
constexpr int window_size = 96;
constexpr int crop_size = 64;
constexpr int crop_face_size = 32;
constexpr float min_confirmable_score = 0.45F;
/// Dark regions are amplified towards this mean brightness, which a scan takes over squares of
/// `metering_size`.
constexpr double target_brightness = 0.43;
constexpr double max_gain = 10;
constexpr int metering_size = 27;
/// A bright ground raises that mean around a backlit head. So the first level also meters by the highlights,
/// which follow the head's outline, and subtracts most of the flare, which is the darkest level nearby.
constexpr int highlight_size = 9;
constexpr double highlight_to_mean_ratio = 0.48;
constexpr int flare_size = 7;
constexpr double subtracted_flare_share = 0.85;
/// Metering by highlights fades in over this range of highlights below the maximum, because it lowers the
/// scores of bright faces.
constexpr double max_dark_highlight = 110;
constexpr double dark_highlight_range = 30;
constexpr double max_dark_luma = 70;
constexpr float max_indistinct_face_size = 100;
/// A dark proposal ranks like another with this multiple of its score, and needs less for its confirmation.
constexpr float dark_rank_factor = 2;
constexpr float dark_confirmation_bonus = 0.15F;
/// Against the noise that the gain amplifies in a dark crop, by plane.
constexpr std::array dark_blur_sigmas{0.5, 2.0, 2.0};

struct ConfirmationView {
  float size_ratio = 1;
  /// Of this view and the first one.
  float min_mean_score = 0;
};
/// A hand or a paw can score like a face by its outline, but not in a closer view too. A partly covered face
/// fails that view, and passes one that includes its shoulders.
constexpr std::array confirmation_views{ConfirmationView{0.75F, 0.6F}, ConfirmationView{2, 0.65F}};

/// One cell of the model's first output. Points are in input pixels from the cell's center.
struct Prediction {
  cv::Point2f center;
  cv::Size2f size;
  cv::Point2f left_eye;
  cv::Point2f right_eye;
};

float get_black_level(AVColorRange range) { return range == AVCOL_RANGE_JPEG ? 0 : 16; }

cv::Size scale_size(cv::Size size, double scale) {
  return {std::max(cvRound(size.width * scale), 1), std::max(cvRound(size.height * scale), 1)};
}

/// Runs `network` on planes of equal size, and returns the face of each cell with at least `min_score`.
/// `mean_luma` sets each pixel's gain.
std::vector<Face> predict_faces(NeuralNetwork& network, const Planes& planes, AVColorRange range,
                                const cv::Mat& mean_luma) {
  const float black_level = get_black_level(range);
  const double level_count = range == AVCOL_RANGE_JPEG ? 255 : 219;
  cv::Mat gain;
  mean_luma.convertTo(gain, CV_32F, 1 / target_brightness, -black_level / target_brightness);
  gain = 1 / cv::Mat(cv::min(cv::max(gain, level_count / max_gain), level_count));
  cv::cvtColor(gain, gain, cv::COLOR_GRAY2RGB);
  // BT.601, which is close enough to the other matrices for the model.
  const cv::Matx34f yuv_to_rgb(1, 0, 1.402F, -179.5F - black_level,        //
                               1, -0.344F, -0.714F, 135.4F - black_level,  //
                               1, 1.772F, 0, -226.8F - black_level);
  cv::Mat image;
  cv::merge(planes.data(), planes.size(), image);
  cv::transform(image, image, yuv_to_rgb);
  const cv::Mat input = network.get_input()(cv::Rect({}, image.size()));
  image.convertTo(input, CV_32F);
  cv::multiply(input, gain, input);
  cv::threshold(input, input, 1, 1, cv::THRESH_TRUNC);
  input.convertTo(input, CV_32F, 2, -1);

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

/// Inside dark shapes, removes the flare from `luma` and lowers `mean_luma`.
void normalize_dark_shapes(cv::Mat& luma, cv::Mat& mean_luma, float black_level) {
  cv::Mat highlights;
  cv::morphologyEx(luma, highlights, cv::MORPH_CLOSE, cv::Mat::ones(highlight_size, highlight_size, CV_8U));
  cv::blur(highlights, highlights, {3, 3});
  const cv::Mat weight = (max_dark_highlight - highlights) * (255 / dark_highlight_range);
  cv::Mat flare;
  cv::erode(luma, flare, cv::Mat::ones(flare_size, flare_size, CV_8U));
  cv::blur(flare, flare, {flare_size, flare_size});
  flare = cv::Mat(flare - black_level).mul(weight, subtracted_flare_share / 255);
  const cv::Mat dark_mean =
      (cv::Mat(highlights - flare) - black_level) * highlight_to_mean_ratio + black_level;
  mean_luma -= flare;
  mean_luma -= cv::Mat(mean_luma - dark_mean).mul(weight, 1.0 / 255);
  // A new matrix, because the further levels need the plane as it is.
  luma = cv::Mat(luma - flare);
}

/// Reduces `planes`, which show `region` of a picture, to `size`, and adds what `network` finds in them to
/// `faces`.
void add_proposals(NeuralNetwork& network, Planes& planes, AVColorRange range, const cv::Rect& region,
                   cv::Size size, bool is_first_level, std::vector<Face>& faces) {
  for (cv::Mat& plane : planes) plane = reduce_plane(plane, size);
  cv::Mat mean_luma;
  cv::blur(planes[0], mean_luma, {metering_size, metering_size});
  Planes input = planes;
  if (is_first_level) normalize_dark_shapes(input[0], mean_luma, get_black_level(range));
  const float scale = std::sqrt(static_cast<float>(region.area()) / size.area());
  for (Face& face : predict_faces(network, input, range, mean_luma)) {
    if (is_first_level ? face.size > max_small_face_size : face.score < min_large_face_score) continue;
    const cv::Point center(face.center);
    face.is_dark = cv::Rect({}, size).contains(center) && planes[0].at<uint8_t>(center) < max_dark_luma;
    face.center = cv::Point2f(region.tl()) + face.center * scale;
    face.size *= scale;
    faces.push_back(face);
  }
}

/// Returns the best of each group of overlapping faces, the likeliest first.
std::vector<Face> select_distinct_faces(std::vector<Face> candidates) {
  std::ranges::sort(candidates, std::greater(),
                    [](const Face& face) { return face.score * (face.is_dark ? dark_rank_factor : 1); });
  std::vector<Face> faces;
  for (const Face& candidate : candidates) {
    if (faces.size() == max_proposal_count) break;
    if (std::ranges::none_of(faces, [&](const Face& face) { return face.overlaps(candidate); }))
      faces.push_back(candidate);
  }
  return faces;
}

}  // namespace

bool Face::overlaps(const Face& other) const {
  const auto [smaller_size, larger_size] = std::minmax(size, other.size);
  return larger_size < 2 * smaller_size && cv::norm(center - other.center) < smaller_size / 2;
}

bool Face::is_small_and_dark() const { return is_dark && size < max_indistinct_face_size; }

FaceDetector::FaceDetector(int scan_size)
    : scan_size_(scan_size),
      crop_network_(face_model_file, {crop_size, crop_size}, PyramidLevels::all),
      window_network_(face_model_file, {window_size, window_size}, PyramidLevels::without_coarsest) {
  // The node's cores are shared out by reservation, so OpenCV must not start a thread for each.
  cv::setNumThreads(0);
}

std::vector<Face> FaceDetector::scan_picture(const AVFrame& picture) {
  Planes planes{get_plane(picture, 0), get_plane(picture, 1), get_plane(picture, 2)};
  if (planes[0].size() != picture_size_) {
    picture_size_ = planes[0].size();
    create_scan_levels();
  }
  std::vector<Face> faces;
  for (ScanLevel& level : scan_levels_) {
    add_proposals(level.network, planes, picture.color_range, {{}, picture_size_}, level.size,
                  &level == &scan_levels_.front(), faces);
  }
  return select_distinct_faces(std::move(faces));
}

cv::Rect FaceDetector::get_window(cv::Point center) const {
  const int side = window_size * picture_size_.width / scan_levels_.at(0).size.width;
  const cv::Size size(std::min(side, picture_size_.width), std::min(side, picture_size_.height));
  return {{std::clamp(center.x - side / 2, 0, picture_size_.width - size.width),
           std::clamp(center.y - side / 2, 0, picture_size_.height - size.height)},
          size};
}

std::vector<Face> FaceDetector::scan_window(const AVFrame& picture, const cv::Rect& window) {
  const cv::Rect chroma_window(window.x / 2, window.y / 2, window.width / 2, window.height / 2);
  Planes planes{get_plane(picture, 0)(window), get_plane(picture, 1)(chroma_window),
                get_plane(picture, 2)(chroma_window)};
  const double scale = 1.0 * window_size / std::max({window.width, window.height, window_size});
  std::vector<Face> faces;
  add_proposals(window_network_, planes, picture.color_range, window, scale_size(window.size(), scale), true,
                faces);
  return select_distinct_faces(std::move(faces));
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
  const bool is_dark = cv::mean(planes[0](middle, middle))[0] < max_dark_luma;
  // Backlight adds flare to a face, which the gain would otherwise amplify.
  double darkest_luma = 0;
  cv::minMaxLoc(planes[0], &darkest_luma);
  planes[0] -= std::max(darkest_luma - get_black_level(picture.color_range), 0.0);
  const cv::Mat mean_luma(planes[0].size(), CV_8UC1, cv::mean(planes[0](middle, middle)));
  for (int index = 0; is_dark && index < color_plane_count; ++index)
    cv::GaussianBlur(planes[index], planes[index], {}, dark_blur_sigmas[index]);
  Face best = expected;
  best.score = 0;
  for (const Face& face : predict_faces(crop_network_, planes, picture.color_range, mean_luma)) {
    const cv::Point2f center = origin + right * face.center.x + down * face.center.y;
    // A face further away is a neighbor.
    if (face.score <= best.score || cv::norm(center - expected.center) > expected.size * 0.6) continue;
    best = {.center = center,
            .size = face.size * scale,
            .angle = expected.angle + face.angle,
            .score = face.score,
            .is_dark = is_dark};
  }
  return best;
}

bool FaceDetector::confirm_face(const AVFrame& picture, const Face& face) {
  const auto is_confirmed_by = [&](const ConfirmationView& view) {
    Face expected = face;
    expected.size *= view.size_ratio;
    return (face.score + examine_face(picture, expected).score) / 2 >=
           view.min_mean_score - (face.is_small_and_dark() ? dark_confirmation_bonus : 0);
  };
  return face.score >= min_confirmable_score && std::ranges::any_of(confirmation_views, is_confirmed_by);
}

void FaceDetector::create_scan_levels() {
  const double longer_side = std::max(picture_size_.width, picture_size_.height);
  const double scan_size =
      scan_size_ != 0 ? scan_size_ : std::max(longer_side * default_scan_scale, min_default_scan_size);
  scan_levels_.clear();
  for (double scale = std::min(scan_size / longer_side, 1.0);; scale /= level_size_ratio) {
    const cv::Size size = scale_size(picture_size_, scale);
    const cv::Size input_size(cv::alignSize(size.width, input_alignment),
                              cv::alignSize(size.height, input_alignment));
    const bool is_first_level = scan_levels_.empty();
    const PyramidLevels levels = is_first_level ? PyramidLevels::without_coarsest : PyramidLevels::all;
    scan_levels_.push_back({.size = size, .network = NeuralNetwork(face_model_file, input_size, levels)});
    if (!is_first_level && std::min(size.width, size.height) <= max_input_face_size) return;
  }
}

}  // namespace tracksplit
