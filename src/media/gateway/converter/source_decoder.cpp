#include "media/gateway/converter/source_decoder.h"

#include <algorithm>
#include <map>

namespace tracksplit {
namespace {

/// Bounds the memory that a forged header can make a decoder allocate.
constexpr int64_t max_pixel_count = 4096 * 2304;

struct CodecInfo {
  AVCodecID id;
  bool needs_parser = false;
};

// The decoder of MP3 also takes layers 1 and 2, and that of E-AC-3 takes AC-3.
CodecInfo get_codec_info(Codec codec) {
  static const std::map<Codec, CodecInfo> codecs{{Codec::h264, {AV_CODEC_ID_H264}},
                                                 {Codec::hevc, {AV_CODEC_ID_HEVC}},
                                                 {Codec::av1, {AV_CODEC_ID_AV1}},
                                                 {Codec::vp8, {AV_CODEC_ID_VP8}},
                                                 {Codec::vp9, {AV_CODEC_ID_VP9}},
                                                 {Codec::mpeg2_video, {AV_CODEC_ID_MPEG2VIDEO}},
                                                 {Codec::mpeg4_video, {AV_CODEC_ID_MPEG4}},
                                                 {Codec::sorenson_h263, {AV_CODEC_ID_FLV1}},
                                                 {Codec::aac, {AV_CODEC_ID_AAC}},
                                                 {Codec::aac_latm, {AV_CODEC_ID_AAC_LATM, true}},
                                                 {Codec::mpeg_audio, {AV_CODEC_ID_MP3, true}},
                                                 {Codec::ac3, {AV_CODEC_ID_EAC3, true}},
                                                 {Codec::dts, {AV_CODEC_ID_DTS, true}},
                                                 {Codec::opus, {AV_CODEC_ID_OPUS, true}},
                                                 {Codec::flac, {AV_CODEC_ID_FLAC}},
                                                 {Codec::smpte_302m, {AV_CODEC_ID_S302M}},
                                                 {Codec::pcm_u8, {AV_CODEC_ID_PCM_U8}},
                                                 {Codec::pcm_s16, {AV_CODEC_ID_PCM_S16LE}},
                                                 {Codec::pcm_alaw, {AV_CODEC_ID_PCM_ALAW}},
                                                 {Codec::pcm_mulaw, {AV_CODEC_ID_PCM_MULAW}},
                                                 {Codec::adpcm, {AV_CODEC_ID_ADPCM_SWF}},
                                                 {Codec::nellymoser, {AV_CODEC_ID_NELLYMOSER}},
                                                 {Codec::speex, {AV_CODEC_ID_SPEEX}}};
  return codecs.at(codec);
}

auto get_format(const MediaFrame& frame) {
  return std::tie(frame.codec, frame.configuration, frame.sample_rate, frame.channel_count);
}

void set_configuration(AVCodecContext& context, ByteSpan configuration) {
  if (configuration.empty()) return;
  context.extradata = static_cast<uint8_t*>(av_mallocz(configuration.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  if (context.extradata == nullptr) throw std::bad_alloc();
  context.extradata_size = static_cast<int>(configuration.size());
  std::ranges::copy(configuration, context.extradata);
}

}  // namespace

void SourceDecoder::decode_frame(const MediaFrame& frame) {
  if (frame.payload.empty()) return;
  if (decoder_ == nullptr || get_format(frame) != get_format(first_frame_)) {
    open_codec(frame);
  } else if (frame.is_keyframe) {
    // A running H.264 decoder would keep the range and colors that a new parameter set omits.
    const int reorder_depth = decoder_->has_b_frames;
    open_codec(frame);
    decoder_->has_b_frames = reorder_depth;
  }
  const int64_t time_us = frame.get_presentation_time().count();
  parser_ ? parse_packets(frame.payload, time_us)
          : decode_packet(*decoder_, frame.payload, time_us, on_frame_);
}

void SourceDecoder::flush() {
  if (decoder_ == nullptr) return;
  if (parser_) parse_packets({}, AV_NOPTS_VALUE);
  flush_decoder(*std::exchange(decoder_, nullptr), on_frame_);
}

void SourceDecoder::open_codec(const MediaFrame& frame) {
  flush();
  first_frame_ = frame;
  const CodecInfo info = get_codec_info(frame.codec);
  parser_.reset(info.needs_parser ? av_parser_init(info.id) : nullptr);
  const AVCodec* codec = avcodec_find_decoder(info.id);
  decoder_.reset(avcodec_alloc_context3(codec));
  parser_codec_.reset(avcodec_alloc_context3(codec));
  if (decoder_ == nullptr || parser_codec_ == nullptr) throw std::bad_alloc();
  decoder_->max_pixels = max_pixel_count;
  decoder_->sample_rate = frame.sample_rate;
  // Opus may come without a header, and its stereo decoder also takes mono.
  if (frame.source == Source::audio)
    av_channel_layout_default(&decoder_->ch_layout, frame.channel_count != 0 ? frame.channel_count : 2);
  set_configuration(*decoder_, frame.configuration);
  set_configuration(*parser_codec_, frame.configuration);
  check_ffmpeg_call(avcodec_open2(decoder_.get(), codec, nullptr), "open the decoder");
}

void SourceDecoder::parse_packets(ByteSpan data, int64_t time_us) {
  std::vector<uint8_t> padded_data(data.begin(), data.end());
  padded_data.resize(data.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  size_t offset = 0;
  do {
    uint8_t* packet = nullptr;
    int packet_size = 0;
    offset += av_parser_parse2(parser_.get(), parser_codec_.get(), &packet, &packet_size,
                               &padded_data[offset], static_cast<int>(data.size() - offset),
                               std::exchange(time_us, AV_NOPTS_VALUE), AV_NOPTS_VALUE, 0);
    decode_packet(*decoder_, {packet, static_cast<size_t>(packet_size)}, parser_->pts, on_frame_);
  } while (offset < data.size());
}

}  // namespace tracksplit
