#include "media/gateway/video_reservation.h"

#include <cmath>

#include "media/gateway/stream_name.h"

namespace tracksplit {
namespace {

/// Between two requests for the same limit.
constexpr Duration retry_interval = 10s;

}  // namespace

VideoReservation::VideoReservation(GatewayContext& context, PublishRequest request, VideoRouter& router,
                                   std::function<void()> on_change)
    : context_(context), request_(std::move(request)), router_(router), on_change_(std::move(on_change)) {
  // The token's limits may be below the default bitrates, and the lookup reports them.
  ChannelRequest lookup = request_.channel;
  lookup.rates.audio.kbps = 0;
  if (lookup.rates.video.kbps == default_video_kbps) lookup.rates.video.kbps = 0;
  send_update(lookup, ChannelId::none);
}

ChannelRequest VideoReservation::declare_video() {
  if (!limit_) limit_ = fit_to_pipeline(router_.get_source_format());
  router_.set_limit(*limit_);
  return make_request(*limit_);
}

void VideoReservation::raise_limit(ChannelId incarnation) {
  const VideoFormat required = fit_to_pipeline(router_.get_required_limit());
  // A reservation never shrinks, so frames are dropped if their rate would need a smaller picture.
  if (required.picture_size.get_pixel_count() < limit_->picture_size.get_pixel_count()) return;
  const Instant now = context_.loop.now();
  if (required == limit_ || is_updating_ || (required == last_requested_limit_ && now < retry_time_)) return;
  last_requested_limit_ = required;
  retry_time_ = now + retry_interval;
  send_update(make_request(required), incarnation);
}

VideoFormat VideoReservation::fit_to_pipeline(VideoFormat format) const {
  // One megapixel per second is one pixel per microsecond.
  const int64_t max_pixel_count = max_megapixels_per_second_ * (format.frame_interval / 1us);
  PictureSize& size = format.picture_size;
  if (max_pixel_count == 0 || size.get_pixel_count() <= max_pixel_count) return format;
  const double scale = std::sqrt(static_cast<double>(max_pixel_count) / size.get_pixel_count());
  for (uint16_t* side : {&size.width, &size.height})
    *side = std::max(static_cast<int>(*side * scale) / 2 * 2, 2);
  return format;
}

ChannelRequest VideoReservation::make_request(const VideoFormat& format) const {
  ChannelRequest request = request_.channel;
  request.picture_size = format.picture_size;
  request.rates.video.unit_interval = format.frame_interval;
  return request;
}

void VideoReservation::send_update(const ChannelRequest& request, ChannelId incarnation) {
  is_updating_ = true;
  const auto& renew_token = context_.options.renew_token;
  context_.update_reservation(
      {.channel = request, .token = renew_token ? renew_token(request.name, request_.token) : request_.token},
      incarnation, lifetime_.guard_callback([this](const ReservationStatus& status) {
        is_updating_ = false;
        if (!std::exchange(is_looked_up_, true)) {
          refusal_ = status.refusal;
          for (const Source source : all_sources) {
            uint32_t& kbps = request_.channel.rates[source].kbps;
            kbps = std::min(kbps, status.max_kbps[source]);
          }
          max_megapixels_per_second_ = status.max_megapixels_per_second;
        }
        if (const auto& reserved = status.reserved; reserved && reserved->rates.video.is_present()) {
          limit_ = {reserved->get_picture_size(), reserved->rates.video.unit_interval};
          router_.set_limit(*limit_);
        }
        // The handler may destroy this object.
        const auto on_change = on_change_;
        on_change();
      }));
}

}  // namespace tracksplit
