#include "media/gateway/conversion_history.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// No decoder holds a picture back for more frames.
constexpr size_t max_reordered_frame_count = 16;
/// After any recovery point, a decoder's pictures are complete within this many frames.
constexpr size_t max_recovery_frame_count = 300;
/// Primes the audio codecs, the resampler and the AudioClock.
constexpr Duration audio_warm_up_duration = 500ms;
/// Of the answered requests.
constexpr size_t max_request_count = 2048;

/// In H.264 a recovery point can start a gradual refresh, and in the older MPEG codecs every frame is one.
bool starts_group(const MediaFrame& frame) {
  return frame.is_keyframe || (frame.is_recovery_point && frame.codec != Codec::h264 &&
                               frame.codec != Codec::mpeg2_video && frame.codec != Codec::mpeg4_video);
}

size_t get_payload_size(const ConversionRequest& request) {
  return request.frame ? request.frame->payload.size() : 0;
}

}  // namespace

void ConversionHistory::add_request(const ConversionRequest& request) {
  requests_.push_back(request);
  byte_count_ += get_payload_size(request);
}

void ConversionHistory::add_result(const ConversionResult& result) {
  if (!result.frames.empty()) last_output_ = result.frames.back();
  // A still picture lasts for any number of requests, and the next one repeats it from the last output on.
  if (const ConversionRequest& request = requests_[answered_count_]; !request.frame) {
    requests_.erase(requests_.begin() + static_cast<ptrdiff_t>(answered_count_));
    return;
  }
  ++answered_count_;
  drop_obsolete_requests();
}

std::optional<std::vector<ConversionRequest>> ConversionHistory::build_replay() const {
  if (lacks_references_) return std::nullopt;
  std::vector<ConversionRequest> requests(requests_.begin(), requests_.end());
  if (!last_output_ || requests.empty()) return requests;
  if (last_output_->source == Source::audio) {
    for (ConversionRequest& request : requests) request.audio_splice_time.reset();
    requests.front().previous_audio_packet = last_output_;
  } else {
    for (ConversionRequest& request : requests)
      request.video.start_time = std::max(request.video.start_time, std::optional(last_output_->decode_time));
  }
  return requests;
}

void ConversionHistory::drop_obsolete_requests() {
  const bool is_video = requests_.front().source == Source::video;
  for (const size_t distance : {max_recovery_frame_count, max_reordered_frame_count}) {
    if (!is_video || answered_count_ <= distance) continue;
    const size_t index = answered_count_ - distance - 1;
    const MediaFrame& frame = *requests_[index].frame;
    if (distance == max_recovery_frame_count ? !frame.is_recovery_point : !starts_group(frame)) continue;
    drop_requests(index);
    lacks_references_ = false;
  }
  while (!is_video && last_output_ && answered_count_ > 1 &&
         requests_[1].frame->decode_time <= last_output_->decode_time - audio_warm_up_duration)
    drop_requests(1);
  while (answered_count_ > max_request_count ||
         (answered_count_ > 0 && byte_count_ > max_queued_media_size)) {
    drop_requests(1);
    lacks_references_ = is_video && (answered_count_ == 0 || !requests_.front().frame->is_recovery_point);
  }
}

void ConversionHistory::drop_requests(size_t count) {
  for (; count > 0; --count, --answered_count_, requests_.pop_front())
    byte_count_ -= get_payload_size(requests_.front());
}

}  // namespace tracksplit
