#include "media/gateway/converter/audio_converter.h"

#include <algorithm>
#include <cmath>

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

constexpr int min_kbps_per_channel = 8;
constexpr int max_kbps_per_channel = 72;
/// A smaller step is resampled like a drift.
constexpr Duration max_contiguous_step = 15ms;
/// Covers the rounding of timestamps.
constexpr Duration min_compensated_error = 2ms;
/// The time constant of the correction. A drift of 0.1% leaves an error of 2 ms.
constexpr std::chrono::seconds compensation_duration = 2s;

}  // namespace

ConversionResult AudioConverter::convert_frame(const ConversionRequest& request) {
  max_kbps_ = request.max_audio_kbps == 0 ? UINT32_MAX : request.max_audio_kbps;
  if (request.audio_splice_time) {
    splice_time_ = request.audio_splice_time;
    output_format_ = parse_adts_header(request.frame.value().payload).value().format;
  }
  if (const std::optional<MediaFrame>& packet = request.previous_audio_packet) {
    output_format_ = parse_adts_header(packet->payload).value().format;
    resume_time_ = packet->decode_time + output_format_.get_duration(1);
  }
  if (request.frame) decoder_.decode_frame(*request.frame);
  // A running stream must not wait for the clock's lookahead.
  if (request.audio_splice_time) clock_.flush();
  if (request.is_last) {
    decoder_.flush();
    clock_.flush();
    finish_run();
  }
  return std::exchange(result_, {});
}

void AudioConverter::handle_decoded_frame(FfmpegPointer<AVFrame> frame) {
  if (frame->pts != AV_NOPTS_VALUE) last_encoder_time_ = Duration(frame->pts);
  if (!last_encoder_time_ || frame->sample_rate <= 0) return;
  const AVFrame& added = *untimed_frames_.emplace_back(std::move(frame));
  // The clock continues that of the audio that has passed, without the jitter of one timestamp.
  if (splice_time_)
    last_encoder_time_ = *splice_time_ - output_format_.get_duration(replayed_audio_packet_count);
  clock_.add_packet(*last_encoder_time_, added.nb_samples, added.sample_rate);
}

void AudioConverter::handle_frame_time(std::optional<Duration> time) {
  const FfmpegPointer<AVFrame> frame = std::move(untimed_frames_.front());
  untimed_frames_.pop_front();
  if (!time) return;
  // The clock follows a drift in steps; with its deviation, the time is continuous.
  *time += clock_.get_mean_deviation();
  if (abs(*time - run_end_time_) > max_contiguous_step) finish_run();
  if (!encoder_) {
    // A tenth is left for the ADTS headers.
    const auto kbps_per_channel =
        static_cast<int>(std::clamp<int64_t>(int64_t{max_kbps_} * 9 / 10 / output_format_.get_channel_count(),
                                             min_kbps_per_channel, max_kbps_per_channel));
    encoder_.emplace(output_format_.get_sample_rate(), output_format_.get_channel_count(), kbps_per_channel);
    block_ = encoder_->make_silent_block();
    resampler_.reset(swr_alloc());
    run_start_time_ = *time;
    run_packet_count_ = -static_cast<int64_t>(AacEncoder::priming_packet_count);
    run_sample_count_ = 0;
    is_compensating_ = false;
    if (splice_time_) {
      run_start_time_ = *std::exchange(splice_time_, std::nullopt);
      run_packet_count_ -= replayed_audio_packet_count;
      run_sample_count_ -= int64_t{replayed_audio_packet_count} * AacFormat::frame_sample_count;
    }
    if (run_start_time_ < resume_time_) skip_to_resume_time();
  }
  run_end_time_ = *time + Duration(1s) * frame->nb_samples / frame->sample_rate;
  resample_frame(*frame);
  compensate_drift();
}

void AudioConverter::skip_to_resume_time() {
  const int64_t sample_count = (*resume_time_ - run_start_time_) * output_format_.get_sample_rate() / 1s;
  const int64_t packet_count =
      (sample_count + AacFormat::frame_sample_count - 1) / AacFormat::frame_sample_count;
  // The first block starts with silence.
  block_sample_count_ = static_cast<int>(packet_count * AacFormat::frame_sample_count - sample_count);
  run_start_time_ = *resume_time_;
  run_packet_count_ -= packet_count;
  run_sample_count_ -= sample_count;
}

void AudioConverter::compensate_drift() {
  const int sample_rate = output_format_.get_sample_rate();
  const int64_t sample_count = run_sample_count_ + swr_get_delay(resampler_.get(), sample_rate);
  const Duration error = run_end_time_ - run_start_time_ - Duration(1s) * sample_count / sample_rate;
  is_compensating_ |= abs(error) > min_compensated_error;
  if (!is_compensating_) return;
  check_ffmpeg_call(
      swr_set_compensation(resampler_.get(),
                           static_cast<int>(std::clamp(error, -max_skew, max_skew) * sample_rate / 1s),
                           static_cast<int>(compensation_duration.count()) * sample_rate),
      "compensate a drift");
  // No device drifts this fast, so samples are missing or surplus.
  if (abs(error) > max_skew * 2 / 3) finish_run();
}

void AudioConverter::resample_frame(AVFrame& frame) {
  if (frame.ch_layout.order == AV_CHANNEL_ORDER_UNSPEC)
    av_channel_layout_default(&frame.ch_layout, frame.ch_layout.nb_channels);
  const auto output = allocate_frame();
  output->format = AV_SAMPLE_FMT_FLTP;
  output->sample_rate = output_format_.get_sample_rate();
  av_channel_layout_default(&output->ch_layout, output_format_.get_channel_count());
  // Keeps a downmix from clipping.
  av_opt_set_double(resampler_.get(), "rematrix_maxval", 1, 0);
  int status = swr_convert_frame(resampler_.get(), output.get(), &frame);
  if (status == AVERROR_INPUT_CHANGED) {
    swr_close(resampler_.get());
    status = swr_convert_frame(resampler_.get(), output.get(), &frame);
  }
  check_ffmpeg_call(status, "resample audio");
  run_sample_count_ += output->nb_samples;
  for (int index = 0; index < output->nb_samples; ++index) {
    for (size_t channel = 0; channel < block_.channels.size(); ++channel) {
      const float sample = reinterpret_cast<const float*>(output->extended_data[channel])[index];
      block_.channels[channel][block_sample_count_] =
          std::isnan(sample) ? 0 : std::clamp(sample, -1.0F, 1.0F);
    }
    if (++block_sample_count_ == AacFormat::frame_sample_count) encode_block();
  }
}

void AudioConverter::encode_block() {
  encoder_->encode_block(block_, [this](ByteSpan packet) {
    const int64_t packet_index = run_packet_count_++;
    if (packet_index < 0) return;
    result_.frames.push_back({.source = Source::audio,
                              .codec = Codec::aac,
                              .decode_time = run_start_time_ + output_format_.get_duration(packet_index),
                              .payload = Bytes::copy_from(packet)});
  });
  block_ = encoder_->make_silent_block();
  block_sample_count_ = 0;
}

void AudioConverter::finish_run() {
  if (!encoder_) return;
  if (block_sample_count_ != 0) encode_block();
  // The encoder also looks one block ahead.
  for (size_t count = 0; count <= AacEncoder::priming_packet_count; ++count) encode_block();
  encoder_.reset();
}

}  // namespace tracksplit
