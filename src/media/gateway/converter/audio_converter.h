#pragma once

#include "media/aac/adts.h"
#include "media/gateway/audio_clock.h"
#include "media/gateway/converter/source_decoder.h"
#include "media/gateway/converter_messages.h"
#include "media/stages/aac_codec.h"

namespace tracksplit {

/// Converts any audio to AAC-LC in stereo at 48 kHz, or in the format of the audio that it continues. Each
/// sample keeps its time, and a drift of the sample rate is resampled.
class AudioConverter {
 public:
  ConversionResult convert_frame(const ConversionRequest& request);

 private:
  void handle_decoded_frame(FfmpegPointer<AVFrame> frame);
  void handle_frame_time(std::optional<Duration> time);
  /// Aligns the packets of the new run with `resume_time_`, and omits those before it.
  void skip_to_resume_time();
  void resample_frame(AVFrame& frame);
  /// Adjusts the resampling ratio, so that the end of the output approaches `run_end_time_`.
  void compensate_drift();
  void encode_block();
  /// Encodes the rest of the current run of contiguous samples.
  void finish_run();

  SourceDecoder decoder_{[this](FfmpegPointer<AVFrame> frame) { handle_decoded_frame(std::move(frame)); }};
  AudioClock clock_{[this](std::optional<Duration> time) { handle_frame_time(time); }};
  std::deque<FfmpegPointer<AVFrame>> untimed_frames_;
  std::optional<Duration> last_encoder_time_;
  AacFormat output_format_;
  uint32_t max_kbps_ = 0;
  /// Until the first run has started.
  std::optional<Duration> splice_time_;
  /// Earlier samples have been output by another process.
  std::optional<Duration> resume_time_;
  FfmpegPointer<SwrContext> resampler_;
  std::optional<AacEncoder> encoder_;
  AudioBlock block_;
  int block_sample_count_ = 0;
  Duration run_start_time_{};
  Duration run_end_time_{};
  int64_t run_packet_count_ = 0;
  int64_t run_sample_count_ = 0;
  bool is_compensating_ = false;
  ConversionResult result_;
};

}  // namespace tracksplit
