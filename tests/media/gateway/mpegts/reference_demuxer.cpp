#include "media/gateway/mpegts/reference_demuxer.h"

#include "base/core/check.h"

extern "C" {
#include <libavformat/avformat.h>
}

namespace tracksplit {
namespace {

int read_input(void* opaque, uint8_t* buffer, int capacity) {
  auto& input = *static_cast<std::string_view*>(opaque);
  const size_t size = input.copy(reinterpret_cast<char*>(buffer), capacity);
  input.remove_prefix(size);
  return size == 0 ? AVERROR_EOF : static_cast<int>(size);
}

}  // namespace

ReferenceFrames demultiplex_with_libavformat(std::string_view stream) {
  constexpr int buffer_size = 4096;
  av_log_set_level(AV_LOG_QUIET);
  AVIOContext* input = avio_alloc_context(static_cast<uint8_t*>(av_malloc(buffer_size)), buffer_size, 0,
                                          &stream, read_input, nullptr, nullptr);
  AVFormatContext* format = avformat_alloc_context();
  format->pb = input;
  TRACKSPLIT_CHECK(avformat_open_input(&format, nullptr, av_find_input_format("mpegts"), nullptr) == 0);
  ReferenceFrames frames;
  AVPacket* packet = av_packet_alloc();
  for (; av_read_frame(format, packet) == 0; av_packet_unref(packet)) {
    for (const Source source : all_sources) {
      if (format->streams[packet->stream_index]->id != reference_pids[source]) continue;
      frames[source].push_back(
          {std::string(packet->data, packet->data + packet->size), packet->dts, packet->pts});
    }
  }
  av_packet_free(&packet);
  avformat_close_input(&format);
  av_free(input->buffer);
  avio_context_free(&input);
  return frames;
}

}  // namespace tracksplit
