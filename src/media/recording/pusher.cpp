#include "media/recording/pusher.h"

#include "base/net/monotonic_clock.h"
#include "media/hls/output_renditions.h"
#include "media/recording/output_reader.h"
#include "media/recording/remuxer.h"

namespace tracksplit {
namespace {

/// After a longer pause, or with a longer backlog, the push starts again at the latest keyframe.
constexpr Duration max_lag = 10s;

/// Receives the samples of an HLS packager, which has replaced withheld video by black, paused video by its
/// last picture and missing audio by silence. RTMP servers drop a stream that lacks either track.
class SampleCollector final : public CmafMuxer {
 public:
  std::string write_header(const TrackFormat& format) const override {
    items_.push_back({Bytes::copy_from(format.configuration), format});
    return load_cmaf_muxer().write_header(format);
  }
  std::string write_fragment(const TrackFormat& /*format*/, std::span<const MediaSample> samples,
                             int /*sequence_number*/) const override {
    for (const MediaSample& sample : samples) items_.push_back({Bytes::copy_from(sample.data), sample});
    return "";
  }

  bool has_items() const { return !items_.empty(); }
  /// The first item is a format.
  void send_first_format(RtmpWriter& writer) const { send_item(writer, false, items_.front()); }
  void send_items(RtmpWriter& writer, bool is_video) const {
    for (const Item& item : std::exchange(items_, {})) send_item(writer, is_video, item);
  }

 private:
  struct Item {
    /// Replaces the view in `description`.
    Bytes data;
    std::variant<TrackFormat, MediaSample> description;
  };

  static void send_item(RtmpWriter& writer, bool is_video, Item item) {
    if (auto* format = std::get_if<TrackFormat>(&item.description)) {
      format->configuration = item.data;
      return writer.set_format(*format);
    }
    auto& sample = std::get<MediaSample>(item.description);
    sample.data = item.data;
    writer.write_sample(is_video, sample);
  }

  mutable std::vector<Item> items_;
};

class RtmpPackager {
 public:
  explicit RtmpPackager(RtmpWriter& writer) : writer_(writer) {}

  void add_bundle(Bundle bundle) {
    bundle.index = video_.get_next_index();
    for (const auto& [rendition, content] :
         {std::pair(&video_, split_video(bundle, 1).front()), std::pair(&audio_, bundle)}) {
      rendition->extend_gap_budget(max_lag);
      rendition->add_bundle(content);
      rendition->remove_segments_before(UINT64_MAX);
    }
    send_samples();
  }

  void finish() {
    video_.finish();
    audio_.finish();
    send_samples();
    writer_.finish();
  }

  bool has_started() const { return has_started_; }

 private:
  void send_samples() {
    if (!has_started_) {
      if (!video_samples_.has_items() || !audio_samples_.has_items()) return;
      audio_samples_.send_first_format(writer_);
      has_started_ = true;
    }
    video_samples_.send_items(writer_, true);
    audio_samples_.send_items(writer_, false);
  }

  RtmpWriter& writer_;
  SampleCollector video_samples_;
  SampleCollector audio_samples_;
  Rendition video_{make_video_packager(video_samples_), 0};
  Rendition audio_{make_audio_packager(audio_samples_), 0};
  bool has_started_ = false;
};

}  // namespace

void push_output(const ExportContext& context, const PushTask& task, const std::string& ca_file) {
  const std::unique_ptr<RtmpWriter> writer =
      load_remuxer().connect_rtmp(task.url, ca_file, context.stop_token);
  RtmpPackager packager(*writer);
  OutputReader reader(context, task.language, std::nullopt);
  std::optional<Duration> last_time;
  // How much longer the writes have blocked than their media lasts.
  Duration backlog{};
  for (auto event = reader.wait_for_event(); !std::holds_alternative<WatchEnded>(event);
       event = reader.wait_for_event()) {
    context.throw_if_stopped();
    auto* positioned = std::get_if<PositionedBundle>(&event);
    const std::optional<MediaSpan> span =
        positioned != nullptr ? get_media_span(positioned->bundle) : std::nullopt;
    if (!span) continue;
    const Duration step = span->start - std::exchange(last_time, span->start).value_or(span->start);
    if (step > max_lag) throw std::runtime_error("the broadcast has resumed after a pause");
    const Instant start_time = read_monotonic_clock();
    packager.add_bundle(std::move(positioned->bundle));
    backlog = std::max(backlog + (read_monotonic_clock() - start_time) - step, 0us);
    if (backlog > max_lag) throw std::runtime_error("the RTMP server accepts less than the stream's bitrate");
    if (packager.has_started()) context.report_progress({});
  }
  packager.finish();
}

}  // namespace tracksplit
