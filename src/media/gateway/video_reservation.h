#pragma once

#include "base/core/lifetime.h"
#include "media/gateway/gateway_context.h"
#include "media/gateway/video_router.h"

namespace tracksplit {

/// Keeps the limit of a VideoRouter at what the cluster has reserved for its channel, and asks for more when
/// the encoder sends more.
class VideoReservation {
 public:
  /// Looks the channel up. `on_change` runs after that and after each raise.
  VideoReservation(GatewayContext& context, PublishRequest request, VideoRouter& router,
                   std::function<void()> on_change);

  bool is_looked_up() const { return is_looked_up_; }
  const std::optional<std::string>& get_refusal() const { return refusal_; }
  /// The channel was live at the lookup, or declare_video has run.
  bool has_limit() const { return limit_.has_value(); }
  /// Returns the request with which to publish. For a live channel it declares what is reserved, so that a
  /// reconnect needs neither a coordinator nor capacity; for a new one, what the encoder sends, as far as the
  /// pipeline can process that.
  ChannelRequest declare_video();
  /// Asks for what the encoder sends now, if that is more. Requires declare_video.
  void raise_limit(ChannelId incarnation);
  /// The requested bitrates, within the token's limits once the channel is looked up.
  PerSource<uint32_t> get_kbps() const {
    return {request_.channel.rates.video.kbps, request_.channel.rates.audio.kbps};
  }
  Duration get_frame_interval() const { return limit_->frame_interval; }

  bool covers_picture(PictureSize size) const {
    return size.get_pixel_count() <= limit_->picture_size.get_pixel_count();
  }

 private:
  /// Scales the picture down to what the pipeline can process at that frame rate.
  VideoFormat fit_to_pipeline(VideoFormat format) const;
  ChannelRequest make_request(const VideoFormat& format) const;
  void send_update(const ChannelRequest& request, ChannelId incarnation);

  GatewayContext& context_;
  PublishRequest request_;
  VideoRouter& router_;
  std::function<void()> on_change_;
  std::optional<VideoFormat> limit_;
  std::optional<std::string> refusal_;
  uint32_t max_megapixels_per_second_ = 0;
  bool is_looked_up_ = false;
  bool is_updating_ = false;
  VideoFormat last_requested_limit_;
  Instant retry_time_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
