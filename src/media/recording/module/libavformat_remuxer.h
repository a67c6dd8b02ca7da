#pragma once

#include "media/cmaf/module/libavformat.h"
#include "media/recording/remuxer.h"

namespace tracksplit {

inline constexpr AVRational microsecond_time_base{1, 1'000'000};

class LibavformatRemuxer final : public Remuxer {
 public:
  // Failures are reported as exceptions, and libavformat's messages may have a stream key.
  LibavformatRemuxer() { av_log_set_level(AV_LOG_QUIET); }

  std::string write_clip(std::string_view video, std::string_view audio, Duration start,
                         Duration end) const override;
  std::unique_ptr<RtmpWriter> connect_rtmp(const std::string& url, const std::string& ca_file,
                                           std::stop_token stop_token) const override;
};

/// Closes the output file too.
inline void free_muxer(AVFormatContext** context) {
  avio_closep(&(*context)->pb);
  avformat_free_context(*context);
}

inline Owner<AVFormatContext, free_muxer> create_muxer(const char* format_name, const char* url) {
  AVFormatContext* context = nullptr;
  check_result(avformat_alloc_output_context2(&context, nullptr, format_name, url), "creating the muxer");
  return Owner<AVFormatContext, free_muxer>(context);
}

}  // namespace tracksplit
