#include <chrono>
#include <optional>
#include <utility>
#include <vector>

#include "media/h264/nal_units.h"
#include "media/recording/module/libavformat_remuxer.h"

namespace tracksplit {
namespace {

/// Of a connection's setup, and of each write.
constexpr Duration operation_timeout = 5s;
constexpr Duration max_interleave_delay = 1s;

class FlvWriter final : public RtmpWriter {
 public:
  FlvWriter(const std::string& url, const std::string& ca_file, std::stop_token stop_token)
      : stop_token_(std::move(stop_token)), context_(create_muxer("flv", nullptr)) {
    context_->max_interleave_delta = max_interleave_delay.count();
    context_->flush_packets = 1;
    for (Track& track : tracks_) track.stream = avformat_new_stream(context_.get(), nullptr);
    AVDictionary* options = nullptr;
    av_dict_set(&options, "protocol_whitelist", "rtmp,rtmps,tcp,tls", 0);
    av_dict_set(&options, "tls_verify", "1", 0);
    if (!ca_file.empty()) av_dict_set(&options, "ca_file", ca_file.c_str(), 0);
    const AVIOInterruptCB interrupt{
        [](void* self) { return int{static_cast<FlvWriter*>(self)->must_abort()}; }, this};
    start_operation();
    const int result = avio_open2(&context_->pb, url.c_str(), AVIO_FLAG_WRITE, &interrupt, &options);
    av_dict_free(&options);
    check_operation(result, "connecting to the RTMP server");
  }
  ~FlvWriter() override { start_operation(); }
  FlvWriter(const FlvWriter&) = delete;
  FlvWriter& operator=(const FlvWriter&) = delete;

  void set_format(const TrackFormat& format) override {
    const bool is_video = format.sample_rate == 0;
    Track& track = get_track(is_video);
    const std::vector<uint8_t> configuration =
        is_video ? extract_parameter_sets(format.configuration)
                 : std::vector(format.configuration.begin(), format.configuration.end());
    if (configuration == track.configuration) return;
    track.configuration = configuration;
    track.has_new_configuration = origin_.has_value();
    if (origin_) return;
    describe_stream(*track.stream, {configuration, format.sample_rate, format.channel_count},
                    is_video ? parse_picture_size(format.configuration) : std::pair(0, 0));
  }

  void write_sample(bool is_video, const MediaSample& sample) override {
    start_operation();
    if (!origin_) {
      check_result(av_opt_set(context_->priv_data, "flvflags", "no_duration_filesize", 0),
                   "configuring the muxer");
      check_operation(avformat_write_header(context_.get(), nullptr), "sending the header");
      origin_ = sample.decode_time - max_interleave_delay;
    }
    Track& track = get_track(is_video);
    const auto convert_time = [&](Duration time) {
      return av_rescale_q((time - *origin_).count(), microsecond_time_base, track.stream->time_base);
    };
    const Owner<AVPacket, av_packet_free> packet = copy_sample(sample);
    packet->stream_index = track.stream->index;
    packet->dts = track.last_decode_time =
        std::max(convert_time(sample.decode_time), track.last_decode_time + 1);
    packet->pts = std::max(convert_time(sample.presentation_time), packet->dts);
    if (std::exchange(track.has_new_configuration, false)) {
      std::ranges::copy(track.configuration, av_packet_new_side_data(packet.get(), AV_PKT_DATA_NEW_EXTRADATA,
                                                                     track.configuration.size()));
    }
    check_operation(av_interleaved_write_frame(context_.get(), packet.get()), "sending to the RTMP server");
  }

  void finish() override {
    start_operation();
    if (origin_) check_operation(av_write_trailer(context_.get()), "ending the stream");
  }

 private:
  struct Track {
    AVStream* stream = nullptr;
    std::vector<uint8_t> configuration;
    bool has_new_configuration = false;
    int64_t last_decode_time = -1;
  };

  static std::vector<uint8_t> extract_parameter_sets(std::span<const uint8_t> keyframe) {
    std::vector<uint8_t> result;
    for (const std::span<const uint8_t> nal_unit : h264::split_annex_b(keyframe)) {
      const h264::NalType type = h264::get_type(nal_unit);
      if (type != h264::NalType::sequence_parameter_set && type != h264::NalType::picture_parameter_set)
        continue;
      result.insert(result.end(), h264::long_start_code.begin(), h264::long_start_code.end());
      result.insert(result.end(), nal_unit.begin(), nal_unit.end());
    }
    return result;
  }

  Track& get_track(bool is_video) { return tracks_[is_video ? 0 : 1]; }
  void start_operation() { deadline_ = std::chrono::steady_clock::now() + operation_timeout; }
  bool must_abort() const {
    return stop_token_.stop_requested() || std::chrono::steady_clock::now() > deadline_;
  }
  static void check_operation(int result, const char* operation) {
    check_result(result == AVERROR_EXIT ? AVERROR(ETIMEDOUT) : result, operation);
  }

  const std::stop_token stop_token_;
  std::chrono::steady_clock::time_point deadline_;
  std::array<Track, 2> tracks_;
  /// The media time of timestamp zero; set once the header has been sent.
  std::optional<Duration> origin_;
  /// Last, because closing it calls must_abort.
  Owner<AVFormatContext, free_muxer> context_;
};

}  // namespace

std::unique_ptr<RtmpWriter> LibavformatRemuxer::connect_rtmp(const std::string& url,
                                                             const std::string& ca_file,
                                                             std::stop_token stop_token) const {
  return std::make_unique<FlvWriter>(url, ca_file, std::move(stop_token));
}

}  // namespace tracksplit
