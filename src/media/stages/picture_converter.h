#pragma once

#include <string>

#include "media/stages/ffmpeg.h"

struct AVFilterContext;
struct AVFilterGraph;

namespace tracksplit {

/// Converts decoded pictures, without delay, to what every player shows correctly: upright, progressive,
/// 8-bit 4:2:0 and of an even size. It keeps their aspect ratio, range and color description.
class PictureConverter {
 public:
  /// Larger pictures are scaled down, unless `max_pixel_count` is zero.
  explicit PictureConverter(int64_t max_pixel_count = 0) : max_pixel_count_(max_pixel_count) {}

  /// Returns a writable YUV420P picture without side data. Pictures must come in presentation order.
  FfmpegPointer<AVFrame> convert_picture(const AVFrame& source);

 private:
  std::string format_graph(const AVFrame& source) const;
  void create_graph();
  FfmpegPointer<AVFrame> allocate_result() const;
  FfmpegPointer<AVFrame> run_graph(const AVFrame& source);

  const int64_t max_pixel_count_;
  /// In libavfilter's syntax.
  std::string graph_text_;
  std::shared_ptr<AVFilterGraph> graph_;
  AVFilterContext* input_ = nullptr;
  AVFilterContext* output_ = nullptr;
  /// Fresh memory would cost a page fault for every page of every picture.
  std::shared_ptr<AVBufferPool> result_pool_;
};

}  // namespace tracksplit
