#include "media/cmaf/module/libavformat.h"

namespace tracksplit {
namespace {

/// An MP4 muxer with one track that writes to memory.
class FragmentWriter {
 public:
  FragmentWriter(const TrackFormat& format, std::pair<int, int> picture_size, int sequence_number) {
    AVFormatContext* context = nullptr;
    check_result(avformat_alloc_output_context2(&context, nullptr, "mp4", nullptr), "creating the muxer");
    context_.reset(context);
    context->flags |= AVFMT_FLAG_BITEXACT;
    context->avoid_negative_ts = AVFMT_AVOID_NEG_TS_DISABLED;
    AVStream& stream = *avformat_new_stream(context, nullptr);
    describe_stream(stream, format, picture_size);
    // avc3 allows the parameter sets to change in band, as they do between raw and processed video.
    if (format.sample_rate == 0) stream.codecpar->codec_tag = MKTAG('a', 'v', 'c', '3');
    check_result(avio_open_dyn_buf(&context->pb), "opening the buffer");

    // frag_discont takes the fragment's decode time from its first sample, which lets a new muxer continue a
    // track at any point.
    AVDictionary* options = nullptr;
    av_dict_set(&options, "movflags", "frag_custom+empty_moov+default_base_moof+frag_discont+skip_trailer",
                0);
    av_dict_set(&options, "use_editlist", "0", 0);
    av_dict_set_int(&options, "fragment_index", sequence_number, 0);
    const int result = avformat_write_header(context, &options);
    // libavformat returns the options that it does not know, instead of failing.
    const bool has_unknown_option = av_dict_count(options) != 0;
    av_dict_free(&options);
    check_result(result, "writing the header");
    check_result(has_unknown_option ? AVERROR_OPTION_NOT_FOUND : 0, "configuring the muxer");
  }

  void write_samples(std::span<const MediaSample> samples) {
    const AVRational time_base = context_->streams[0]->time_base;
    const auto convert_time = [&](Duration time) {
      return av_rescale_q(time.count(), {1, 1'000'000}, time_base);
    };
    int64_t previous_decode_time = -1;
    for (const MediaSample& sample : samples) {
      const Owner<AVPacket, av_packet_free> packet = copy_sample(sample);
      packet->dts = previous_decode_time =
          std::max(convert_time(sample.decode_time), previous_decode_time + 1);
      packet->pts = std::max(convert_time(sample.presentation_time), packet->dts);
      packet->duration = convert_time(sample.duration);
      check_result(av_write_frame(context_.get(), packet.get()), "writing a sample");
    }
    check_result(av_write_frame(context_.get(), nullptr), "flushing the fragment");
  }

  std::string_view get_output() const {
    uint8_t* data = nullptr;
    const int size = avio_get_dyn_buf(context_->pb, &data);
    return {reinterpret_cast<const char*>(data), static_cast<size_t>(size)};
  }

 private:
  static void free_context(AVFormatContext** context) {
    uint8_t* data = nullptr;
    if ((*context)->pb != nullptr) avio_close_dyn_buf((*context)->pb, &data);
    av_free(data);
    avformat_free_context(*context);
  }

  Owner<AVFormatContext, free_context> context_;
};

class LibavformatMuxer final : public CmafMuxer {
 public:
  // Failures are reported as exceptions. The log must get neither a publisher's bad media nor a stream key.
  LibavformatMuxer() { av_log_set_level(AV_LOG_QUIET); }

  std::string write_header(const TrackFormat& format) const override {
    const auto size = format.sample_rate == 0 ? parse_picture_size(format.configuration) : std::pair(0, 0);
    return std::string(FragmentWriter(format, size, 1).get_output());
  }

  std::string write_fragment(const TrackFormat& format, std::span<const MediaSample> samples,
                             int sequence_number) const override {
    // The picture size appears only in the header, which is discarded.
    FragmentWriter writer(format, {16, 16}, sequence_number);
    const size_t header_size = writer.get_output().size();
    writer.write_samples(samples);
    return std::string(writer.get_output().substr(header_size));
  }
};

}  // namespace
}  // namespace tracksplit

const tracksplit::CmafMuxer* tracksplit_get_cmaf_muxer() {
  static const tracksplit::LibavformatMuxer muxer;
  return &muxer;
}
