#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <vector>

#include "media/recording/module/libavformat_remuxer.h"

namespace tracksplit {
namespace {

using Packet = Owner<AVPacket, av_packet_free>;

/// A file in memory. The MP4 muxer opens its output again to move the index to the start.
class MemoryFile {
 public:
  explicit MemoryFile(std::string_view content = "")
      : file_(fdopen(memfd_create("clip", MFD_CLOEXEC), "w+b")) {
    if (!file_ || std::fwrite(content.data(), 1, content.size(), file_.get()) != content.size() ||
        std::fflush(file_.get()) != 0)
      check_result(AVERROR(errno), "creating a file in memory");
  }

  std::string get_path() const { return "/proc/self/fd/" + std::to_string(fileno(file_.get())); }
  std::string read_content() const {
    std::string content(lseek(fileno(file_.get()), 0, SEEK_END), '\0');
    if (pread(fileno(file_.get()), content.data(), content.size(), 0) != std::ssize(content))
      check_result(AVERROR(EIO), "reading a file in memory");
    return content;
  }

 private:
  std::unique_ptr<FILE, decltype([](FILE* file) { std::fclose(file); })> file_;
};

/// Copies the samples of one track that a range of media time needs.
class TrackCopier {
 public:
  TrackCopier(std::string_view content, AVFormatContext& output) : file_(content) {
    AVFormatContext* input = nullptr;
    check_result(avformat_open_input(&input, file_.get_path().c_str(), av_find_input_format("mp4"), nullptr),
                 "reading the segments");
    input_.reset(input);
    check_result(input->nb_streams == 1 ? 0 : AVERROR_INVALIDDATA, "reading the segments");
    stream_ = avformat_new_stream(&output, nullptr);
    check_result(avcodec_parameters_copy(stream_->codecpar, input->streams[0]->codecpar), "adding a track");
    // More players accept avc1 than avc3.
    stream_->codecpar->codec_tag = 0;
    stream_->time_base = input->streams[0]->time_base;
  }

  /// The samples from the last keyframe up to `start` get negative times, which an edit list hides.
  void select_packets(Duration start, Duration end) {
    const AVRational time_base = input_->streams[0]->time_base;
    const int64_t first = av_rescale_q(start.count(), microsecond_time_base, time_base);
    const int64_t last = av_rescale_q(end.count(), microsecond_time_base, time_base);
    size_t needed_count = 0;
    for (Packet packet(av_packet_alloc()); av_read_frame(input_.get(), packet.get()) >= 0;
         packet.reset(av_packet_alloc())) {
      if ((packet->flags & AV_PKT_FLAG_KEY) != 0 && packet->pts <= first) packets_.clear();
      if (packet->pts < last) needed_count = packets_.size() + 1;
      packet->pts -= first;
      packet->dts -= first;
      packet->stream_index = stream_->index;
      av_packet_rescale_ts(packet.get(), time_base, stream_->time_base);
      packets_.push_back(std::move(packet));
    }
    packets_.resize(needed_count);
  }

  bool has_packet() const { return next_index_ < packets_.size(); }
  int64_t get_next_time() const {
    return has_packet() ? av_rescale_q(packets_[next_index_]->dts, stream_->time_base, microsecond_time_base)
                        : INT64_MAX;
  }
  void write_packet(AVFormatContext& output) {
    const Packet packet = std::move(packets_[next_index_++]);
    packet->dts = last_decode_time_ = std::max(packet->dts, last_decode_time_ + 1);
    packet->pts = std::max(packet->pts, packet->dts);
    check_result(av_write_frame(&output, packet.get()), "writing a sample");
  }

 private:
  MemoryFile file_;
  Owner<AVFormatContext, avformat_close_input> input_;
  AVStream* stream_ = nullptr;
  std::vector<Packet> packets_;
  size_t next_index_ = 0;
  int64_t last_decode_time_ = INT64_MIN;
};

}  // namespace

std::string LibavformatRemuxer::write_clip(std::string_view video, std::string_view audio, Duration start,
                                           Duration end) const {
  const MemoryFile file;
  const auto output = create_muxer("mp4", file.get_path().c_str());
  TrackCopier video_track(video, *output);
  TrackCopier audio_track(audio, *output);
  check_result(avio_open(&output->pb, file.get_path().c_str(), AVIO_FLAG_WRITE), "opening the clip");
  check_result(av_opt_set(output->priv_data, "movflags", "faststart", 0), "configuring the muxer");
  check_result(avformat_write_header(output.get(), nullptr), "writing the header");
  video_track.select_packets(start, end);
  audio_track.select_packets(start, end);
  while (video_track.has_packet() || audio_track.has_packet())
    (video_track.get_next_time() <= audio_track.get_next_time() ? video_track : audio_track)
        .write_packet(*output);
  check_result(av_write_trailer(output.get()), "writing the index");
  return file.read_content();
}

}  // namespace tracksplit

const tracksplit::Remuxer* tracksplit_get_remuxer() {
  static const tracksplit::LibavformatRemuxer remuxer;
  return &remuxer;
}
