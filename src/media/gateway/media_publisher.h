#pragma once

#include "client/publisher.h"
#include "media/gateway/cue_queue.h"
#include "media/gateway/stream_normalizer.h"
#include "media/gateway/unit_builder.h"
#include "media/gateway/video_reservation.h"

namespace tracksplit {

/// How the protocols of encoders differ.
struct EncoderTraits {
  /// The encoder learns the result of admission before it sends a frame. A new channel is then requested at
  /// once, for the default video format, and `on_authorized` waits for the cluster's answer.
  bool awaits_admission = false;
  /// The connection puts both sources on one continuous timeline, whose corrections a repair would undo.
  bool aligns_timestamps = false;
};

/// Publishes the frames of one encoder connection as one backup session. It outlives that connection, to
/// deliver the last units and to end the channel if the encoder does not come back.
class MediaPublisher {
 public:
  /// `options` needs no video frame interval or picture size: those come from the first frames.
  /// `on_authorized` runs unless an operator has revoked the token or stopped the channel.
  MediaPublisher(GatewayContext& context, PublisherOptions options, EncoderTraits traits,
                 std::function<void()> on_authorized);

  void add_frame(MediaFrame frame);
  void add_cue(EncoderCue cue) { cues_.add_cue(std::move(cue)); }
  void handle_tick();
  /// No frame follows. The channel ends after `reconnect_timeout`, unless another connection takes it over.
  void close(Duration reconnect_timeout);

  const std::string& get_channel_name() const { return options_.channel.name; }
  /// Why no further frame of this connection is published.
  const std::optional<std::string>& get_refusal() const { return refusal_; }
  /// Set if the refusal is the cluster's.
  const std::optional<Error>& get_cluster_error() const { return cluster_error_; }
  /// What is reserved, from `on_authorized` on.
  PerSource<uint32_t> get_kbps() const { return reservation_.get_kbps(); }
  /// Why the connection has produced no picture for a while, or an empty string.
  std::string explain_missing_picture();
  /// Returns a phrase that follows "the encoder" if frames were lost since the previous call, or null.
  const char* take_loss();
  /// Classifies a refusal at this time. Empty once an ingest has the request, and reports refusals itself.
  std::optional<RefusalCause> classify_refusal() const;
  bool has_only_video() const { return normalizer_.has_only_video(); }
  bool is_publishing() const { return state_ == State::publishing; }
  bool is_finished() const { return state_ == State::finished; }

 private:
  enum class State : uint8_t {
    /// Collects the frames from which the request is made.
    measuring,
    /// An earlier connection of this gateway has not delivered its frames yet.
    queued,
    requesting,
    /// Another encoder has the channel. It may be this one's previous connection, so the frames are kept.
    waiting,
    /// As a backup of another encoder, it discards its frames.
    discarding,
    publishing,
    ending,
    finished,
  };
  struct FrameQueue {
    std::vector<MediaFrame> frames;
    size_t size = 0;

    bool can_push(const MediaFrame& frame) const;
    void push(MediaFrame frame);
  };

  /// Runs `action`, then everything that has become possible. A MediaError becomes the refusal.
  void run_step(const std::function<void()>& action = nullptr);
  void process_frames();
  void handle_normalized_frame(MediaFrame frame);
  bool has_measured_video() const;
  void finish_measurement();
  void request_channel();
  void start_discarding();
  /// Whether a later session of the channel would overtake frames of this one.
  bool is_delivering() const;
  void handle_acceptance(ChannelId incarnation, const std::string& address);
  void publish_unit(Unit unit);
  void handle_outcome(const Unit& unit, UnitOutcome outcome, std::optional<RejectReason> reason);
  void advance_closing();

  GatewayContext& context_;
  PublisherOptions options_;
  EncoderTraits traits_;
  std::function<void()> on_authorized_;
  State state_ = State::measuring;
  /// The frames that wait for the lookup of the channel, and normalized ones that wait for its acceptance.
  FrameQueue input_;
  FrameQueue output_;
  CueQueue cues_;
  StreamNormalizer normalizer_;
  VideoReservation reservation_;
  UnitBuilder builder_;
  std::optional<Publisher> publisher_;
  ChannelId incarnation_ = ChannelId::none;
  std::optional<std::string> refusal_;
  std::optional<Error> cluster_error_;
  uint64_t lost_unit_count_ = 0;
  /// Of the last published keyframe; empty while a new one is requested.
  std::optional<SourceTime> last_keyframe_time_;
  bool has_rejected_video_ = false;
  bool is_normalizer_finished_ = false;
  /// False for the frames whose measurement showed that the video must be scaled down.
  bool is_picture_reserved_ = true;
  SessionOrder::Entry order_entry_;
  /// The times from here on are observed times. Since this one, the other encoder has been live.
  Instant wait_start_time_;
  /// Of the last acceptance or outcome.
  Instant progress_time_;
  /// The creation time before the first frame.
  Instant last_picture_time_;
  Instant last_video_input_time_;
  /// When the channel ends; set by close.
  std::optional<Instant> end_time_;
};

}  // namespace tracksplit
