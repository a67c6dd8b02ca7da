#include "media/whip/media_receiver.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <cstring>
#include <map>
#include <random>

#include "media/whip/samples.h"

namespace tracksplit::whip {
namespace {

using namespace samples;

constexpr uint32_t audio_ssrc = 7;
constexpr uint32_t video_ssrc = 8;
constexpr Duration one_way_delay = 40ms;
constexpr int packets_per_frame = 9;
/// Sequence numbers and timestamps wrap around early in each test.
constexpr uint32_t first_counter_value = UINT32_MAX - 100'000;

struct Conditions {
  double loss_probability = 0;
  /// Of the audio device's clock, against the sender's.
  double audio_drift = 0;
  /// From the capture of a picture to its sending.
  Duration video_delay = 30ms;
  /// Of each frame's packets, a full link passes only every Nth, and no retransmission.
  int passed_packet_interval = 1;
  bool answers_report_requests = true;
  bool sends_reports = true;
};

/// A sender of VP8 and Opus whose frames carry their capture time, behind a simulated link.
class MediaReceiverTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (conditions.sends_reports && now_ % 5s == 2500ms) send_report(Source::audio);
      if (conditions.sends_reports && now_ % 1s == 500ms) send_report(Source::video);
      if (now_ % 20ms == 0ms && is_audio_running) send_audio();
      if (now_ % 33ms == 0ms)
        schedule_event(conditions.video_delay, [this, time = now_] { send_video(time); });
      while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
      if (now_ % MediaReceiver::tick_interval == 0ms) receiver_.handle_tick(Instant(now_));
    }
  }

  /// Of the video frames that were captured since `start_time`, against the audio.
  Duration get_max_skew(Duration start_time = 0s) const {
    Duration max_skew{};
    for (auto frame = times.video.lower_bound(start_time); frame != times.video.end(); ++frame) {
      const auto audio = times.audio.lower_bound(frame->first);
      if (audio != times.audio.end())
        max_skew = std::max(max_skew, abs(frame->second - frame->first - (audio->second - audio->first)));
    }
    return max_skew;
  }

  Duration get_max_video_interval() const {
    Duration max_interval{};
    for (auto frame = std::next(times.video.begin()); frame != times.video.end(); ++frame)
      max_interval = std::max(max_interval, frame->second - std::prev(frame)->second);
    return max_interval;
  }

  Conditions conditions;
  bool is_audio_running = true;
  /// Added to the RTP timestamps.
  PerSource<uint32_t> timestamp_offsets{first_counter_value, first_counter_value - 12345};
  /// The output time by capture time.
  PerSource<std::map<Duration, Duration>> times;
  std::vector<Duration> audio_output_times;
  int loss_count = 0;
  int retransmission_count = 0;
  int keyframe_request_count = 0;

 private:
  static Bytes encode_payload(std::string prefix, Duration capture_time) {
    append_big_endian(prefix, capture_time.count(), 8);
    return Bytes::copy_from(prefix);
  }

  uint32_t get_timestamp(Source source, Duration time) const {
    const double rate = source == Source::audio ? 48'000 * (1 + conditions.audio_drift) : 90'000;
    return timestamp_offsets[source] + static_cast<uint32_t>(std::llround(to_seconds(time) * rate));
  }

  void schedule_event(Duration delay, std::function<void()> action) {
    events_.emplace(now_ + delay, std::move(action));
  }
  Duration draw_delay(Duration limit) { return Duration(random_() % limit.count()); }
  bool is_lost() {
    return static_cast<double>(random_()) < conditions.loss_probability * std::mt19937::max();
  }

  void send_packet(const std::string& bytes) {
    if (is_lost()) return;
    schedule_event(one_way_delay + draw_delay(5ms),
                   [this, bytes] { receiver_.add_packet(as_bytes(bytes), Instant(now_)); });
  }

  /// Chromium's reports on audio have about this much jitter.
  void send_report(Source source) {
    const Duration jitter = source == Source::audio ? draw_delay(10ms) : 0ms;
    send_packet(encode_sender_report(source == Source::audio ? audio_ssrc : video_ssrc, 1000h + now_ + jitter,
                                     get_timestamp(source, now_)));
  }

  void send_audio() {
    send_packet(encode_rtp_packet({.payload_type = audio_type,
                                   .sequence = sequences_.audio++,
                                   .timestamp = get_timestamp(Source::audio, now_),
                                   .ssrc = audio_ssrc,
                                   .payload = encode_payload("\xfc", now_)}));
  }

  void send_video(Duration capture_time) {
    const std::string first_prefix{'\x10', std::exchange(needs_keyframe_, false) ? '\0' : '\1'};
    for (int index = 0; index < packets_per_frame; ++index) {
      const uint16_t sequence = sequences_.video++;
      history_[sequence] = {
          .has_marker = index == packets_per_frame - 1,
          .payload_type = video_type,
          .sequence = sequence,
          .timestamp = get_timestamp(Source::video, capture_time),
          .ssrc = video_ssrc,
          .payload = encode_payload(index == 0 ? first_prefix : std::string(1, '\0'), capture_time)};
      if (index % conditions.passed_packet_interval == 0) send_packet(encode_rtp_packet(history_[sequence]));
    }
  }

  void resend_packet(uint16_t sequence) {
    ++retransmission_count;
    if (conditions.passed_packet_interval > 1) return;
    RtpPacket packet = history_.at(sequence);
    std::string payload;
    append_big_endian(payload, sequence, 2);
    packet.payload = Bytes::copy_from(payload.append(packet.payload.as_text()));
    packet.payload_type = retransmission_type;
    packet.sequence = 0;
    packet.ssrc = video_ssrc + 1;
    send_packet(encode_rtp_packet(packet));
  }

  void handle_feedback(const std::string& bytes) {
    BigEndianReader reader(as_bytes(bytes), "feedback");
    const uint8_t format = reader.read_integer(1) & 0x1f;
    const uint8_t type = reader.read_integer(1);
    if (type == 201) return;
    reader.read_bytes(6);
    const Source source = reader.read_integer(4) == audio_ssrc ? Source::audio : Source::video;
    if (type == 206 && format == 1) {
      needs_keyframe_ = true;
      ++keyframe_request_count;
    }
    if (type == 205 && format == 5 && conditions.answers_report_requests) send_report(source);
    while (type == 205 && format == 1 && !reader.empty()) {
      const uint16_t sequence = reader.read_integer(2);
      const uint32_t mask = reader.read_integer(2) << 1 | 1;
      for (int index = 0; index <= 16; ++index) {
        if ((mask >> index & 1) != 0) resend_packet(sequence + index);
      }
    }
  }

  void record_frame(const MediaFrame& frame) {
    if (frame.source == Source::audio) audio_output_times.push_back(frame.decode_time);
    if (frame.payload.size() < 9) return;
    const Duration capture_time(BigEndianReader(ByteSpan(frame.payload).last(8), "time").read_integer(8));
    EXPECT_TRUE(times[frame.source].empty() || frame.decode_time > times[frame.source].rbegin()->second);
    EXPECT_EQ(frame.payload.size(), frame.source == Source::audio ? 9 : 1 + 8 * packets_per_frame);
    times[frame.source][capture_time] = frame.decode_time;
  }

  Duration now_{};
  std::mt19937 random_{1};
  std::multimap<Duration, std::function<void()>> events_;
  PerSource<uint16_t> sequences_{65'500, 65'500};
  std::map<uint16_t, RtpPacket> history_;
  bool needs_keyframe_ = true;
  MediaReceiver receiver_{
      parse_offer(absl::StrReplaceAll(format_offer(), {{"102 H264", "102 VP8"}, {"96 104 ", ""}})),
      {.on_frame = [this](const MediaFrame& frame) { record_frame(frame); },
       .send_rtcp =
           [this](const std::string& bytes) {
             if (!is_lost()) schedule_event(one_way_delay, [this, bytes] { handle_feedback(bytes); });
           },
       .on_video_loss = [this] { ++loss_count; }}};
};

TEST_F(MediaReceiverTest, StaysAlignedAndCompleteForTenMinutesWithLossAndDrift) {
  conditions = {.loss_probability = 0.05, .audio_drift = 200e-6};
  run_for(10min);
  EXPECT_LT(get_max_skew(), 15ms);
  EXPECT_EQ(loss_count, 0);
  EXPECT_LT(get_max_video_interval(), 37ms);
  for (size_t index = 1; index < audio_output_times.size(); ++index)
    ASSERT_LT(abs(audio_output_times[index] - audio_output_times[index - 1] - 20ms), 1ms) << index;
  EXPECT_GT(audio_output_times.size(), 29'900);
}

TEST_F(MediaReceiverTest, AlignsTheFirstFrameOfLateVideoByRequestedReports) {
  conditions = {.video_delay = 150ms};
  run_for(2s);
  EXPECT_EQ(times.video.begin()->first, 0s);
  EXPECT_LT(get_max_skew(), 15ms);
}

TEST_F(MediaReceiverTest, MovesFromArrivalTimesToLateReportsWithoutAGap) {
  conditions = {.video_delay = 80ms, .answers_report_requests = false};
  run_for(10s);
  EXPECT_GT(get_max_skew(), 60ms);
  EXPECT_LT(get_max_skew(4s), 15ms);
  EXPECT_LT(get_max_video_interval(), 37ms);
}

TEST_F(MediaReceiverTest, AdvancesAudioWhoseTimestampsMissAPause) {
  run_for(3s);
  is_audio_running = false;
  run_for(4s);
  is_audio_running = true;
  timestamp_offsets.audio -= 4 * 48'000;
  run_for(8s);
  EXPECT_LT(get_max_skew(8s), 15ms);
}

TEST_F(MediaReceiverTest, FollowsAudioThatLosesSamples) {
  conditions = {.audio_drift = -0.03};
  run_for(20s);
  EXPECT_LT(get_max_skew(), 20ms);
}

TEST_F(MediaReceiverTest, RemovesAJumpOfTimestamps) {
  for (const bool sends_reports : {true, false}) {
    conditions = {.answers_report_requests = sends_reports, .sends_reports = sends_reports};
    run_for(3s);
    timestamp_offsets.video += sends_reports ? 1'000'000'000 : -1'000'000;
    run_for(3s);
  }
  EXPECT_LT(get_max_skew(), 15ms);
  EXPECT_LT(get_max_video_interval(), 45ms);
}

TEST_F(MediaReceiverTest, RequestsAKeyframeInsteadOfPacketsOnACongestedLink) {
  run_for(2s);
  retransmission_count = 0;
  conditions.passed_packet_interval = 3;
  run_for(350ms);
  EXPECT_EQ(keyframe_request_count, 1);
  EXPECT_LT(retransmission_count, 3 * packets_per_frame);
  conditions.passed_packet_interval = 1;
  run_for(1s);
  EXPECT_LT(get_max_video_interval(), 1s);
  EXPECT_GT(times.video.rbegin()->first, 3200ms);

  const int previous_loss_count = loss_count;
  conditions.loss_probability = 0.05;
  run_for(5s);
  EXPECT_EQ(loss_count, previous_loss_count);
}

TEST_F(MediaReceiverTest, RepairsAShortOutage) {
  run_for(2s);
  conditions.loss_probability = 1;
  run_for(300ms);
  conditions.loss_probability = 0.05;
  run_for(2s);
  EXPECT_EQ(loss_count, 0);
  EXPECT_LT(get_max_video_interval(), 40ms);
}

TEST_F(MediaReceiverTest, RequestsAKeyframeAfterAnOutageThatItCannotRepair) {
  run_for(2s);
  EXPECT_EQ(keyframe_request_count, 0);
  conditions.loss_probability = 1;
  run_for(9s);
  conditions.loss_probability = 0;
  run_for(2s);
  EXPECT_EQ(loss_count, 1);
  EXPECT_EQ(keyframe_request_count, 1);
  EXPECT_LT(times.video.upper_bound(2s)->first, 11300ms);
  EXPECT_LT(get_max_skew(), 15ms);
}

}  // namespace
}  // namespace tracksplit::whip
