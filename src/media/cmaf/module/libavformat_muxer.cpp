#include <algorithm>
#include <array>
#include <memory>
#include <stdexcept>
#include <vector>

#include "media/cmaf/cmaf_muxer.h"
#include "media/cmaf/module/ffmpeg_support.h"

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
}

namespace tracksplit {
namespace {

constexpr int aac_frame_size = 1024;

std::pair<int, int> parse_picture_size(std::span<const uint8_t> keyframe) {
  const std::unique_ptr<AVCodecParserContext, decltype(&av_parser_close)> parser(
      av_parser_init(AV_CODEC_ID_H264), av_parser_close);
  const Owner<AVCodecContext, avcodec_free_context> codec(avcodec_alloc_context3(nullptr));
  codec->codec_id = AV_CODEC_ID_H264;
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  std::vector<uint8_t> padded(keyframe.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  std::copy_n(keyframe.data(), keyframe.size(), padded.data());
  uint8_t* frame = nullptr;
  int frame_size = 0;
  av_parser_parse2(parser.get(), codec.get(), &frame, &frame_size, padded.data(), keyframe.size(), 0, 0, 0);
  return {parser->width, parser->height};
}

/// An MP4 muxer with one track that writes to memory.
class FragmentWriter {
 public:
  FragmentWriter(const TrackFormat& format, std::pair<int, int> picture_size, int sequence_number) {
    AVFormatContext* context = nullptr;
    check_result(avformat_alloc_output_context2(&context, nullptr, "mp4", nullptr), "creating the muxer");
    context_.reset(context);
    context->flags |= AVFMT_FLAG_BITEXACT;
    context->avoid_negative_ts = AVFMT_AVOID_NEG_TS_DISABLED;
    add_stream(format, picture_size);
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
    const Owner<AVPacket, av_packet_free> packet(av_packet_alloc());
    int64_t previous_decode_time = -1;
    for (const MediaSample& sample : samples) {
      check_result(av_new_packet(packet.get(), sample.data.size()), "allocating a packet");
      std::copy_n(sample.data.data(), sample.data.size(), packet->data);
      packet->dts = previous_decode_time =
          std::max(convert_time(sample.decode_time), previous_decode_time + 1);
      packet->pts = std::max(convert_time(sample.presentation_time), packet->dts);
      packet->duration = convert_time(sample.duration);
      packet->flags = sample.is_keyframe ? AV_PKT_FLAG_KEY : 0;
      check_result(av_write_frame(context_.get(), packet.get()), "writing a sample");
      av_packet_unref(packet.get());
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

  void add_stream(const TrackFormat& format, std::pair<int, int> picture_size) {
    AVStream* stream = avformat_new_stream(context_.get(), nullptr);
    AVCodecParameters& codec = *stream->codecpar;
    codec.extradata =
        static_cast<uint8_t*>(av_mallocz(format.configuration.size() + AV_INPUT_BUFFER_PADDING_SIZE));
    codec.extradata_size = format.configuration.size();
    std::copy_n(format.configuration.data(), format.configuration.size(), codec.extradata);
    if (format.sample_rate == 0) {
      codec.codec_type = AVMEDIA_TYPE_VIDEO;
      codec.codec_id = AV_CODEC_ID_H264;
      // avc3 allows the parameter sets to change in band, as they do between raw and processed video.
      codec.codec_tag = MKTAG('a', 'v', 'c', '3');
      std::tie(codec.width, codec.height) = picture_size;
      stream->time_base = {1, video_timescale};
    } else {
      codec.codec_type = AVMEDIA_TYPE_AUDIO;
      codec.codec_id = AV_CODEC_ID_AAC;
      codec.sample_rate = format.sample_rate;
      codec.frame_size = aac_frame_size;
      av_channel_layout_default(&codec.ch_layout, format.channel_count);
      stream->time_base = {1, format.sample_rate};
    }
  }

  Owner<AVFormatContext, free_context> context_;
};

class LibavformatMuxer final : public CmafMuxer {
 public:
  // Failures are reported as exceptions, and a publisher's bad media must not flood the log.
  LibavformatMuxer() { av_log_set_level(AV_LOG_FATAL); }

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
