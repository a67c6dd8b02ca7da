#include "media/stages/picture_converter.h"

extern "C" {
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavutil/imgutils.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

namespace tracksplit {
namespace {

constexpr int row_alignment = 64;

/// Returns the filters, each followed by a comma, that apply the display matrix to the nearest right angle.
std::string format_orientation_filters(const AVFrame& source) {
  std::array<int32_t, 9> matrix{};
  const std::span<const uint8_t> data = get_side_data(source, AV_FRAME_DATA_DISPLAYMATRIX);
  if (data.size() != sizeof matrix) return "";
  std::memcpy(matrix.data(), data.data(), sizeof matrix);
  // The sample (x, y) is displayed at (matrix[0] * x + matrix[3] * y, matrix[1] * x + matrix[4] * y).
  const bool is_transposed = std::abs(matrix[1]) > std::abs(matrix[0]);
  return fmt::format("{}{}{}", is_transposed ? "transpose=cclock_flip," : "",
                     matrix[is_transposed ? 3 : 0] < 0 ? "hflip," : "",
                     matrix[is_transposed ? 1 : 4] < 0 ? "vflip," : "");
}

bool is_rgb(const AVFrame& source) { return source.colorspace == AVCOL_SPC_RGB; }

}  // namespace

FfmpegPointer<AVFrame> PictureConverter::convert_picture(const AVFrame& source) {
  if (std::string text = format_graph(source); text != graph_text_) {
    graph_text_ = std::move(text);
    create_graph();
  }
  const FfmpegPointer<AVFrame> converted = run_graph(source);
  // A copy, because the decoder may predict later pictures from the same samples.
  auto picture = allocate_result();
  converted->format = AV_PIX_FMT_YUV420P;
  check_ffmpeg_call(av_frame_copy(picture.get(), converted.get()), "copy a picture");
  picture->sample_aspect_ratio = converted->sample_aspect_ratio;
  picture->color_range = is_rgb(source) ? AVCOL_RANGE_MPEG : source.color_range;
  picture->colorspace = is_rgb(source) ? AVCOL_SPC_BT709 : source.colorspace;
  picture->color_primaries = source.color_primaries;
  picture->color_trc = source.color_trc;
  picture->chroma_location = source.chroma_location;
  return picture;
}

std::string PictureConverter::format_graph(const AVFrame& source) const {
  const double pixel_count = static_cast<double>(source.width) * source.height;
  const double scale = max_pixel_count_ == 0 ? 1 : std::min(std::sqrt(max_pixel_count_ / pixel_count), 1.0);
  const auto get_cropped_size = [](int size) { return std::max(size / 2 * 2, 1); };
  // Rounds down to stay within max_pixel_count_; the addend only covers the floating-point error.
  const auto get_scaled_size = [&](int size) {
    return std::max(static_cast<int>(size * scale + 1e-6) / 2 * 2, 2);
  };
  const bool is_full_range = source.color_range == AVCOL_RANGE_JPEG && !is_rgb(source);
  const AVRational sample_aspect_ratio = source.sample_aspect_ratio;
  // With equal sizes and formats, and no option, `scale` passes a picture on without reading it.
  const char* const color_options = is_rgb(source)  ? ":out_color_matrix=bt709:out_range=tv"
                                    : is_full_range ? ":in_range=pc:out_range=pc"
                                                    : "";
  return fmt::format(
      "buffer@input=video_size={}x{}:pix_fmt={}:time_base=1/1,{}crop={}:{}:0:0,scale={}:{}:flags=bilinear{},"
      "format={},setsar={}/{}:max=65535,{}buffersink@output",
      source.width, source.height, source.format,
      source.interlaced_frame != 0 ? "yadif=deint=interlaced," : "", get_cropped_size(source.width),
      get_cropped_size(source.height), get_scaled_size(source.width), get_scaled_size(source.height),
      color_options, is_full_range ? "yuvj420p" : "yuv420p", sample_aspect_ratio.num,
      std::max(sample_aspect_ratio.den, 1), format_orientation_filters(source));
}

void PictureConverter::create_graph() {
  graph_.reset(avfilter_graph_alloc(), [](AVFilterGraph* graph) { avfilter_graph_free(&graph); });
  if (graph_ == nullptr) throw std::bad_alloc();
  // The node's cores are shared out by reservation.
  graph_->nb_threads = 1;
  const std::string operation = "create filter graph " + graph_text_;
  check_ffmpeg_call(avfilter_graph_parse_ptr(graph_.get(), graph_text_.c_str(), nullptr, nullptr, nullptr),
                    operation.c_str());
  check_ffmpeg_call(avfilter_graph_config(graph_.get(), nullptr), operation.c_str());
  input_ = avfilter_graph_get_filter(graph_.get(), "buffer@input");
  output_ = avfilter_graph_get_filter(graph_.get(), "buffersink@output");
  const int result_size =
      check_ffmpeg_call(av_image_get_buffer_size(AV_PIX_FMT_YUV420P, av_buffersink_get_w(output_),
                                                 av_buffersink_get_h(output_), row_alignment),
                        operation.c_str());
  result_pool_.reset(av_buffer_pool_init(result_size + AV_INPUT_BUFFER_PADDING_SIZE, nullptr),
                     [](AVBufferPool* pool) { av_buffer_pool_uninit(&pool); });
  if (result_pool_ == nullptr) throw std::bad_alloc();
}

FfmpegPointer<AVFrame> PictureConverter::allocate_result() const {
  auto picture = allocate_frame();
  picture->format = AV_PIX_FMT_YUV420P;
  picture->width = av_buffersink_get_w(output_);
  picture->height = av_buffersink_get_h(output_);
  picture->buf[0] = av_buffer_pool_get(result_pool_.get());
  if (picture->buf[0] == nullptr) throw std::bad_alloc();
  av_image_fill_arrays(picture->data, picture->linesize, picture->buf[0]->data, AV_PIX_FMT_YUV420P,
                       picture->width, picture->height, row_alignment);
  return picture;
}

FfmpegPointer<AVFrame> PictureConverter::run_graph(const AVFrame& source) {
  const FfmpegPointer<AVFrame> input = share_frame(source);
  input->repeat_pict = 0;
  check_ffmpeg_call(av_buffersrc_write_frame(input_, input.get()), "convert a picture");
  if (input->interlaced_frame != 0) {
    // The deinterlacer waits for the next picture, which may be seconds away. A repetition stands in for it,
    // and as a progressive picture it is passed on at no cost, before the next call's result.
    input->interlaced_frame = 0;
#ifdef AV_FRAME_FLAG_INTERLACED
    // From FFmpeg 6.1 on, filters read this copy of the field.
    input->flags &= ~AV_FRAME_FLAG_INTERLACED;
#endif
    check_ffmpeg_call(av_buffersrc_write_frame(input_, input.get()), "deinterlace a picture");
  }
  FfmpegPointer<AVFrame> result;
  for (auto frame = allocate_frame(); av_buffersink_get_frame(output_, frame.get()) >= 0;
       frame = allocate_frame())
    result = std::move(frame);
  if (result == nullptr) throw std::runtime_error("no picture left filter graph " + graph_text_);
  return result;
}

}  // namespace tracksplit
