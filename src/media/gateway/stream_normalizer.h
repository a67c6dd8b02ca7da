#pragma once

#include "media/gateway/audio_clock.h"
#include "media/gateway/converter_process.h"
#include "media/gateway/timeline.h"
#include "media/gateway/video_router.h"

namespace tracksplit {

/// Turns whatever an encoder sends into H.264 and AAC-LC on one continuous timeline. Frames leave in the
/// order of their arrival, so a converter delays both sources alike and the cluster takes neither for silent.
/// All methods but the getters throw MediaError.
class StreamNormalizer {
 public:
  struct Handlers {
    MediaFrameHandler on_frame;
    /// A converter has answered. The owner calls emit_frames, so that it receives the errors.
    std::function<void()> on_ready;
    /// Optional. It sees each input frame once its time is repaired, before any conversion.
    std::function<void(MediaFrame&)> on_timed_frame;
  };

  StreamNormalizer(ConverterPool& pool, Handlers handlers);

  /// The bitrates of converted media. Must precede the first frame.
  void set_max_kbps(PerSource<uint32_t> max_kbps) { max_kbps_ = max_kbps; }
  /// For frames that are on one continuous timeline already. Must precede the first frame.
  void disable_timestamp_repair() { repairs_timestamps_ = false; }
  /// `now` follows the encoder's clock. `observed_time` measures its silence, which a pause of this process
  /// is not.
  void add_frame(MediaFrame frame, Instant now, Instant observed_time);
  void handle_tick(Instant now, Instant observed_time);
  /// Passes on the frames that are ready.
  void emit_frames();
  /// No frame follows.
  void finish_stream();

  /// What a converter of `source` reserves. Only video depends on `format`.
  static double estimate_cores(Source source, const VideoFormat& format);

  VideoRouter& get_video() { return video_; }
  /// Returns whether a converter has failed, and lost the frames that it held, since the previous call.
  bool take_converter_restart() { return std::exchange(has_restarted_converter_, false); }
  /// Likewise for a failure that has only delayed the frames.
  bool take_converter_replay() { return std::exchange(has_replayed_requests_, false); }
  bool is_idle() const { return entries_.empty(); }
  /// Only the local clock then shows that the stream goes on during a still picture.
  bool has_only_video() const;

 private:
  /// A frame, or the converter whose next result belongs here.
  struct Entry {
    MediaFrame frame;
    std::shared_ptr<ConverterProcess> converter;
  };

  void route_frame(MediaFrame frame);
  void route_audio_frame(MediaFrame frame);
  void pass_audio_frame(MediaFrame frame);
  void push_entry(Entry entry);
  bool start_converter(Source source);
  void send_request(ConversionRequest request);
  void handle_result(ConverterProcess& converter, ConversionResult result);
  /// Replaces failed converters, unless those of one source keep losing frames.
  void check_converters();
  double estimate_cores(Source source) const { return estimate_cores(source, video_.get_source_format()); }

  ConverterPool& pool_;
  PerSource<uint32_t> max_kbps_;
  Handlers handlers_;
  Timeline timeline_;
  VideoRouter video_;
  /// Of the audio that has passed unchanged since the last conversion, and its latest packets.
  std::optional<AudioClock> passed_audio_clock_;
  std::deque<MediaFrame> passed_audio_;
  PerSource<std::shared_ptr<ConverterProcess>> converters_;
  std::vector<std::weak_ptr<ConverterProcess>> running_converters_;
  std::deque<Entry> entries_;
  size_t queued_size_ = 0;
  /// In observed time.
  PerSource<std::optional<Instant>> last_arrival_times_;
  Duration last_video_time_{};
  /// The observed times of the failures within failure_window.
  PerSource<std::deque<Instant>> failure_times_;
  Instant observed_time_;
  bool repairs_timestamps_ = true;
  bool has_restarted_converter_ = false;
  bool has_replayed_requests_ = false;
};

}  // namespace tracksplit
