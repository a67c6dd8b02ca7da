#include "media/stages/h264_decoder.h"

#include <algorithm>

#include "media/h264/nal_units.h"
#include "media/stages/picture.h"

namespace tracksplit {
namespace {

/// Makes FFmpeg return the picture that it holds for reordering. Unlike a flush, it keeps the references.
constexpr std::array<uint8_t, 5> end_of_sequence{0, 0, 0, 1, 10};
/// The reorder depth of a B-pyramid. FFmpeg raises it when a stream declares or uses more.
constexpr int min_reorder_depth = 2;

}  // namespace

H264Decoder::H264Decoder() { restart_decoder(); }

FfmpegPointer<AVFrame> H264Decoder::decode_picture(const Unit& unit) {
  const bool is_keyframe = unit.has_flag(unit_flags::keyframe);
  if (is_keyframe) follow_sequence_parameters(unit.payload);
  // A whole group of pictures has refreshed every block, even if no recovery point says so.
  if (is_keyframe && decoder_->width != 0) decoder_->flags |= AV_CODEC_FLAG_OUTPUT_CORRUPT;

  const SourceTime presentation_time = unit.timestamp + Duration(unit.presentation_offset_us);
  FfmpegPointer<AVFrame> picture;
  const FrameHandler keep_picture = [&](FfmpegPointer<AVFrame> frame) { picture = std::move(frame); };
  decode_packet(*decoder_, unit.payload, presentation_time.time_since_epoch().count(), keep_picture);
  decode_packet(*decoder_, end_of_sequence, AV_NOPTS_VALUE, keep_picture);
  if (picture == nullptr) return nullptr;

  // FFmpeg returns no picture before the recovery point. It tracks recovery in its own reordering, which is
  // bypassed here, so it would regard the following pictures as corrupt too.
  decoder_->flags |= AV_CODEC_FLAG_OUTPUT_CORRUPT;
  if (!recovery_time_ || (is_keyframe && presentation_time < *recovery_time_))
    recovery_time_ = presentation_time;
  if (presentation_time < *recovery_time_) return nullptr;
  keep_display_matrix(*picture, is_keyframe);
  return picture;
}

FfmpegPointer<AVFrame> H264Decoder::make_black_picture() const {
  if (decoder_->width == 0) throw std::runtime_error("no picture was decoded: the video is not H.264");
  auto picture = allocate_picture(AV_PIX_FMT_YUV420P, decoder_->width, decoder_->height);
  fill_black(*picture);
  return picture;
}

double H264Decoder::get_declared_frame_rate() const {
  return decoder_->framerate.den > 0 ? av_q2d(decoder_->framerate) : 0;
}

void H264Decoder::restart_decoder() {
  decoder_ = open_decoder("h264");
  decoder_->has_b_frames = min_reorder_depth;
  recovery_time_.reset();
}

/// FFmpeg would keep the previous range, colors and frame rate where a new parameter set omits them.
void H264Decoder::follow_sequence_parameters(std::span<const uint8_t> keyframe) {
  const auto nal_units = h264::split_annex_b(keyframe);
  const auto found = std::ranges::find(nal_units, h264::NalType::sequence_parameter_set, h264::get_type);
  if (found == nal_units.end() || std::ranges::equal(*found, sequence_parameters_)) return;
  sequence_parameters_.assign(found->begin(), found->end());
  restart_decoder();
}

/// A display orientation message holds until the next keyframe, but FFmpeg reports it for one picture.
void H264Decoder::keep_display_matrix(AVFrame& picture, bool is_keyframe) {
  const std::span<const uint8_t> matrix = get_side_data(picture, AV_FRAME_DATA_DISPLAYMATRIX);
  if (is_keyframe || !matrix.empty()) display_matrix_.assign(matrix.begin(), matrix.end());
  set_side_data(picture, AV_FRAME_DATA_DISPLAYMATRIX, display_matrix_);
}

}  // namespace tracksplit
