#pragma once

// What the modules that use libavformat share.

#include <algorithm>
#include <memory>
#include <vector>

#include "media/cmaf/cmaf_muxer.h"
#include "media/cmaf/module/ffmpeg_support.h"

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/opt.h>
}

namespace tracksplit {

inline constexpr int aac_frame_size = 1024;

inline std::pair<int, int> parse_picture_size(std::span<const uint8_t> keyframe) {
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

inline void describe_stream(AVStream& stream, const TrackFormat& format, std::pair<int, int> picture_size) {
  AVCodecParameters& codec = *stream.codecpar;
  codec.extradata =
      static_cast<uint8_t*>(av_mallocz(format.configuration.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  codec.extradata_size = format.configuration.size();
  std::copy_n(format.configuration.data(), format.configuration.size(), codec.extradata);
  if (format.sample_rate == 0) {
    codec.codec_type = AVMEDIA_TYPE_VIDEO;
    codec.codec_id = AV_CODEC_ID_H264;
    std::tie(codec.width, codec.height) = picture_size;
    stream.time_base = {1, video_timescale};
  } else {
    codec.codec_type = AVMEDIA_TYPE_AUDIO;
    codec.codec_id = AV_CODEC_ID_AAC;
    codec.sample_rate = format.sample_rate;
    codec.frame_size = aac_frame_size;
    av_channel_layout_default(&codec.ch_layout, format.channel_count);
    stream.time_base = {1, format.sample_rate};
  }
}

/// The caller sets the times.
inline Owner<AVPacket, av_packet_free> copy_sample(const MediaSample& sample) {
  Owner<AVPacket, av_packet_free> packet(av_packet_alloc());
  check_result(av_new_packet(packet.get(), sample.data.size()), "allocating a packet");
  std::copy_n(sample.data.data(), sample.data.size(), packet->data);
  packet->flags = sample.is_keyframe ? AV_PKT_FLAG_KEY : 0;
  return packet;
}

}  // namespace tracksplit
