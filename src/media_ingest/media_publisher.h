#pragma once

#include "client/publisher.h"
#include "core/pipeline_selector.h"
#include "media_ingest/unit_builder.h"

namespace tracksplit {

/// Publishes the frames of one encoder connection as one publisher session. It outlives that connection, to
/// deliver the last units and to end the channel if the encoder does not come back.
class MediaPublisher {
 public:
  /// `options` needs no video frame interval or picture size: those come from the first frames.
  MediaPublisher(Runtime& runtime, PublisherOptions options);

  /// Throws MediaError.
  void add_frame(MediaFrame frame);
  /// No frame follows. The channel ends after `reconnect_timeout`, unless another connection takes it over.
  void close(Duration reconnect_timeout);

  const std::string& get_channel_name() const { return options_.channel.name; }
  /// Why the cluster accepts no more units of this session.
  const std::optional<std::string>& get_refusal() const { return refusal_; }
  bool is_finished() const { return is_finished_; }

 private:
  /// Admission reserves for the first size, so a larger one is refused.
  void check_picture_size(ByteSpan keyframe);
  void start_publishing();
  void publish_unit(Unit unit);
  void handle_close_timeout();

  Runtime& runtime_;
  PublisherOptions options_;
  std::vector<MediaFrame> first_frames_;
  bool has_keyframe_ = false;
  /// Of the first keyframe.
  std::optional<PictureSize> picture_size_;
  std::optional<UnitBuilder> builder_;
  std::optional<Publisher> publisher_;
  std::unique_ptr<Timer> close_timer_;
  std::optional<std::string> refusal_;
  uint64_t lost_unit_count_ = 0;
  bool is_ending_ = false;
  bool is_finished_ = false;
};

}  // namespace tracksplit
