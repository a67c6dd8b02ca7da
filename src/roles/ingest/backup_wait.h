#pragma once

#include "protocol/client/backup_messages.h"
#include "roles/ingest/publisher_writer.h"

namespace tracksplit {

/// Keeps a backup publisher informed while another session has its channel.
class BackupWait {
 public:
  /// The publisher has sent PublishAsBackup. Only the one before its request names an incarnation.
  void record_declaration(std::optional<ChannelId> awaited_incarnation) {
    if (state_ == State::no_backup) state_ = State::declared;
    if (awaited_incarnation) awaited_incarnation_ = *awaited_incarnation;
  }
  /// The leader has just seen the source of the other session run.
  void record_running_source(Instant now) { delay_report_time_ = now; }

  void send_waiting(PublisherWriter& writer, ChannelId incarnation) {
    if (std::exchange(state_, State::waiting) != State::waiting || awaited_incarnation_ != incarnation) {
      awaited_incarnation_ = incarnation;
      writer.send_message(AwaitedIncarnation{incarnation});
    }
    writer.send_message(PublishWaiting{});
  }
  /// Call it periodically until the connection is accepted.
  void send_delay_if_due(PublisherWriter& writer, Instant now) {
    if (state_ != State::waiting || now - delay_report_time_ < default_timing.silence_timeout) return;
    delay_report_time_ = now;
    writer.send_message(PublishDelayed{});
  }

  bool is_backup() const { return state_ != State::no_backup; }
  /// The latest one in which the session has waited, possibly on an earlier connection.
  const ChannelId& get_awaited_incarnation() const { return awaited_incarnation_; }

 private:
  enum class State : uint8_t {
    no_backup,
    declared,
    /// It has been sent PublishWaiting, possibly for an earlier incarnation.
    waiting,
  };

  State state_ = State::no_backup;
  ChannelId awaited_incarnation_ = ChannelId::none;
  /// Of the last PublishDelayed, or of a later record_running_source.
  Instant delay_report_time_;
};

}  // namespace tracksplit
