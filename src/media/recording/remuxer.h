#pragma once

#include <memory>
#include <stop_token>

#include "media/cmaf/cmaf_muxer.h"

namespace tracksplit {

/// One connection to an RTMP server. Its methods block, and throw std::runtime_error without the URL.
class RtmpWriter {
 public:
  virtual ~RtmpWriter() = default;
  /// The first format of both tracks must precede the first sample.
  virtual void set_format(const TrackFormat& format) = 0;
  virtual void write_sample(bool is_video, const MediaSample& sample) = 0;
  virtual void finish() = 0;
};

/// Moves coded media between containers.
class Remuxer {
 public:
  virtual ~Remuxer() = default;
  /// Each input is a CMAF header followed by segments, and the video starts with a keyframe. Returns an MP4
  /// file that plays the media times from `start` to `end`. Throws std::runtime_error.
  virtual std::string write_clip(std::string_view video, std::string_view audio, Duration start,
                                 Duration end) const = 0;
  /// An empty `ca_file` selects the system's certificate authorities.
  virtual std::unique_ptr<RtmpWriter> connect_rtmp(const std::string& url, const std::string& ca_file,
                                                   std::stop_token stop_token) const = 0;
};

/// Throws std::runtime_error.
const Remuxer& load_remuxer();

}  // namespace tracksplit

/// The module's entry point.
extern "C" const tracksplit::Remuxer* tracksplit_get_remuxer();
