#include "roles/edge/adaptive_sender.h"

#include <gmock/gmock.h>

#include "base/core/checksum.h"
#include "base/net/frame_splitter.h"
#include "media/stages/clip.h"
#include "protocol/client/rendition_messages.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration frame_interval = 33'333us;
constexpr Duration tick = 5ms;
constexpr size_t clip_frame_count = 60;

/// The bundled stage's results for one group of pictures at 720p, of about 2.8 Mbit/s.
const std::vector<Unit>& get_processed_clip() {
  static const std::vector<Unit> clip = process_units(
      make_stage_offer("face_blur", Source::video),
      ClipDirectory().generate_units("-f lavfi -i testsrc2=s=1280x720:r=30 -frames:v 60 -c:v libx264 "
                                     "-preset ultrafast -g 60 -colorspace bt709"));
  return clip;
}

/// A link with an unbounded queue, whose bytes are acknowledged as they arrive.
class SlowConnection final : public Connection {
 public:
  std::optional<DeliveryStatus> get_delivery_status() const override {
    return DeliveryStatus{delivered_size_ + output_.size(), delivered_size_, tick};
  }
  void set_reading_paused(bool) override {}
  Instant get_last_receive_time() const override { return {}; }

  void deliver_bytes(size_t max_size, const std::function<void(const Frame&)>& on_frame) {
    const Bytes queued = output_.take_all();
    const size_t size = std::min(max_size, queued.size());
    output_.append(queued.slice(size, queued.size() - size));
    delivered_size_ += size;
    splitter_.add_input(queued.slice(0, size));
    while (const std::optional<Frame> frame = splitter_.take_frame(max_frame_body_size)) on_frame(*frame);
  }

 private:
  void schedule_flush() override {}

  uint64_t delivered_size_ = 0;
  FrameSplitter splitter_;
};

class AdaptiveSenderTest : public testing::Test {
 protected:
  struct Period {
    /// Each in the order in which it started.
    std::vector<RenditionIndex> renditions;
    Duration last_change_time{};
    Duration max_lag{};
    Duration last_lag{};
    size_t skipped_count = 0;
  };

  void start_viewer() {
    feed.handle_message(SubscribeAccepted{.format = MediaFormat::h264_aac, .languages = {"original"}});
    while (feed.get_cache()->get_video_end() < 100) run_tick();
    next_bundle = expected_index =
        sender.choose_first_bundle(*feed.get_cache(), 0, feed.get_cache()->find_join_point(0).value());
    sender.start_stream();
  }

  Period run_link(size_t kbps, Duration duration) {
    period = {};
    period_start = simulation.get_time();
    while (simulation.get_time() < period_start + duration) {
      run_tick();
      sender.send_bundles(feed, 0, next_bundle, feed.get_cache()->get_released_end(0), encoder);
      connection.deliver_bytes(kbps * (tick / 1ms) / 8, [this](const Frame& frame) {
        dispatch_frame<Bundle, RenditionChange, BundlesSkipped>(
            frame, [this](const auto& message) { handle_message(message); });
      });
    }
    return period;
  }

  /// As after a takeover. Returns how many decode-only frames the viewer then gets within a second.
  size_t splice_viewer(size_t kbps) {
    encoder.start_splice(Splice({.frame = feed.get_last_timestamps(0, next_bundle).frame}));
    sender.start_stream();
    const size_t first_frame = frames.size();
    run_link(kbps, 1s);
    return std::ranges::count_if(std::span(frames).subspan(first_frame),
                                 [](const Unit& frame) { return frame.has_flag(unit_flags::decode_only); });
  }

  /// Each shown picture is closer to the best rendition's picture of its time than to another.
  void expect_correct_pictures() {
    run_ends.push_back(frames.size());
    const ClipDirectory clips;
    const std::vector<std::string> expected = clips.decode_video(get_processed_clip(), 80, 46);
    // ffmpeg restarts its timestamps at each change of size.
    std::vector<std::string> pictures;
    for (size_t first = 0; const size_t end : run_ends) {
      if (first == end) continue;
      std::ranges::copy(
          clips.decode_video({frames.begin() + std::exchange(first, end), frames.begin() + end}, 80, 46),
          std::back_inserter(pictures));
    }
    ASSERT_EQ(pictures.size(), frames.size());
    const auto get_error = [&](size_t index, size_t offset) {
      const std::string& picture = expected[(frames[index].sequence + offset) % clip_frame_count];
      double sum = 0;
      for (size_t pixel = 0; pixel < picture.size(); ++pixel)
        sum += std::abs(static_cast<uint8_t>(picture[pixel]) - static_cast<uint8_t>(pictures[index][pixel]));
      return sum / static_cast<double>(picture.size());
    };
    for (size_t index = 0; index < frames.size(); ++index) {
      ASSERT_LT(get_error(index, 0), get_error(index, clip_frame_count / 2))
          << "sequence=" << frames[index].sequence;
    }
  }

  bool has_renditions = true;
  /// This bundle repeats the frames since the keyframe.
  std::optional<BundleIndex> replay_index;
  AdaptationCounters counters;

  OutputUnit make_frame(BundleIndex index) const {
    OutputUnit frame{.unit = get_processed_clip()[index % clip_frame_count]};
    frame.unit.sequence = index;
    frame.unit.checksum = compute_checksum(frame.unit.payload);
    frame.unit.timestamp = SourceTime(index * frame_interval);
    frame.epochs.push_back(has_renditions ? Epoch{Term{1}, 1} : Epoch{});
    return frame;
  }

  void run_tick() {
    const BundleIndex index = feed.get_cache()->get_video_end();
    if (simulation.get_time() >= index * frame_interval) {
      BundleVideo video;
      for (BundleIndex past = index - index % clip_frame_count; index == replay_index && past < index; ++past)
        video.frames.emplace_back(make_frame(past)).unit.flags |= unit_flags::decode_only;
      video.frames.push_back(make_frame(index));
      const OutputUnit packet{
          .unit = {.source = Source::audio, .payload = Bytes::copy_from(std::string(270, 'a'))}};
      feed.handle_message(EncodedVideoPart{
          .index = index, .is_join_point = index % clip_frame_count == 0, .body = {encode_to_bytes(video)}});
      feed.handle_message(EncodedAudioPart{.index = index, .body = {encode_to_bytes(BundleAudio{{packet}})}});
      feed.evict_bundles(4s);
    }
    simulation.run_for(tick);
  }

  void handle_message(const RenditionChange& change) {
    rendition = change.rendition;
    run_ends.push_back(frames.size());
    period.renditions.push_back(rendition);
    period.last_change_time = simulation.get_time() - period_start;
    needs_keyframe = true;
  }

  void handle_message(const BundlesSkipped& skipped) {
    EXPECT_EQ(std::exchange(expected_index, skipped.end_bundle), skipped.first_bundle);
    period.skipped_count += skipped.end_bundle - skipped.first_bundle;
    needs_keyframe = true;
  }

  void handle_message(const Bundle& bundle) {
    EXPECT_EQ(bundle.index, expected_index++);
    EXPECT_EQ(bundle.audio.packets.size(), 1);
    period.last_lag = simulation.get_time() - bundle.index * frame_interval;
    period.max_lag = std::max(period.max_lag, period.last_lag);
    ASSERT_EQ(bundle.video.frames.empty(), rendition == audio_only_rendition);
    if (bundle.video.frames.empty()) return;
    EXPECT_TRUE(!std::exchange(needs_keyframe, false) || bundle.video.is_independent());
    for (const OutputUnit& frame : bundle.video.frames) {
      EXPECT_EQ(frame.unit.has_flag(unit_flags::decode_only), frame.unit.sequence != bundle.index);
      EXPECT_EQ(frame.unit.checksum, compute_checksum(frame.unit.payload));
      frames.push_back(frame.unit);
    }
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("edge");
  DurationHistogram gaps;
  Feed feed{host, ChannelId{1}, std::nullopt, gaps};
  SlowConnection connection;
  AdaptiveSender sender{host, connection, ViewerProtocol::native, best_rendition, counters};
  BundleIndex next_bundle = 0;
  BundleEncoder encoder{ViewerProtocol::native};

  BundleIndex expected_index = 0;
  RenditionIndex rendition = best_rendition;
  bool needs_keyframe = false;
  std::vector<Unit> frames;
  /// Where each rendition ends in `frames`.
  std::vector<size_t> run_ends;
  Period period;
  Duration period_start{};
};

TEST_F(AdaptiveSenderTest, FollowsTheLinkAndStaysDecodable) {
  start_viewer();
  EXPECT_THAT(run_link(400, 12s).renditions, ElementsAre(2));
  for (const auto& [kbps, rendition] : {std::pair(1000, 1), {2500, 1}, {400, 2}}) {
    SCOPED_TRACE(kbps);
    const Period fast = run_link(10'000, 8'300ms);
    EXPECT_THAT(fast.renditions, ElementsAre(best_rendition));
    EXPECT_LT(fast.last_change_time, 7s);
    const Period slow = run_link(kbps, 14s);
    ASSERT_THAT(slow.renditions, testing::AnyOf(ElementsAre(rendition), ElementsAre(2, rendition)));
    EXPECT_LT(slow.last_change_time, 8s);
    // A keyframe and 100 ms of the best rendition may be written before the queue shows.
    EXPECT_LT(slow.max_lag, 500ms + 8ms * 100'000 / kbps);
    EXPECT_LT(slow.last_lag, 400ms);
  }
  expect_correct_pictures();
}

TEST_F(AdaptiveSenderTest, KeepsTheAudioOnALinkThatCarriesNoVideo) {
  start_viewer();
  EXPECT_THAT(run_link(150, 5s).renditions, ElementsAre(2, audio_only_rendition));
  const Period period = run_link(150, 20s);
  EXPECT_THAT(period.renditions, IsEmpty());
  EXPECT_EQ(period.skipped_count, 0);
  EXPECT_LT(period.max_lag, 400ms);
  EXPECT_EQ(run_link(10'000, 8s).renditions.back(), best_rendition);
  expect_correct_pictures();
}

TEST_F(AdaptiveSenderTest, NamesTheBundlesThatItSkipsAfterAnOutage) {
  start_viewer();
  run_link(10'000, 4s);
  run_link(0, 6s);
  const Period period = run_link(10'000, 500ms);
  EXPECT_GT(period.skipped_count, 4s / frame_interval);
  EXPECT_EQ(period.skipped_count, counters.skipped_bundle_count);
  EXPECT_LT(period.last_lag, 100ms);
  EXPECT_EQ(run_link(10'000, 4s).renditions.back(), best_rendition);
  expect_correct_pictures();
}

TEST_F(AdaptiveSenderTest, SendsAReplayOnASlowLinkInTheLowestRendition) {
  replay_index = 6 * clip_frame_count - 2;
  start_viewer();
  EXPECT_THAT(run_link(1000, 6s).renditions, ElementsAre(2, 1));
  const Period period = run_link(1000, 8s);
  EXPECT_THAT(period.renditions, ElementsAre(2, 1));
  EXPECT_LT(period.max_lag, 300ms);
  expect_correct_pictures();
}

TEST_F(AdaptiveSenderTest, SplicesInTheViewersRendition) {
  start_viewer();
  ASSERT_THAT(run_link(400, 6250ms).renditions, ElementsAre(2));
  EXPECT_GT(splice_viewer(400), 0);
  EXPECT_THAT(run_link(400, 2s).renditions, IsEmpty());
  expect_correct_pictures();
}

TEST_F(AdaptiveSenderTest, PassesRawFramesOnWholeOrNotAtAll) {
  has_renditions = false;
  start_viewer();
  EXPECT_THAT(run_link(10'000, 4s).renditions, ElementsAre(best_rendition));
  EXPECT_EQ(counters.padding_bytes, 0);
  EXPECT_THAT(run_link(1000, 12s).renditions, ElementsAre(audio_only_rendition));
  EXPECT_THAT(run_link(10'000, 8s).renditions, ElementsAre(best_rendition));
  // A decoder ignores the lower renditions inside each frame.
  expect_correct_pictures();
}

}  // namespace
}  // namespace tracksplit
