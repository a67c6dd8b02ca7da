#pragma once

#include "roles/ingest/ingest_context.h"
#include "roles/ingest/leader_stream.h"

namespace tracksplit {

/// What one publisher connection hands over when its incarnation loses its quorum: reference frames to the
/// successor, carried units to the last copy, and the end of the timeline to the directory.
class IncarnationHandover {
 public:
  /// `request` must outlive this object.
  IncarnationHandover(IngestContext& context, const PublishRequest& request)
      : context_(context), request_(request) {}

  /// See PublishAsContinuation.
  void mark_continuation() { is_continuation_ = true; }
  bool is_continuation() const { return is_continuation_; }

  void record_acceptance(ChannelId channel);
  /// Requires record_acceptance.
  void keep_reference(const Unit& unit);
  /// See InterruptedSession.
  void set_interrupted(const LeaderStream& stream, bool is_interrupted);
  void send_carried_units(const LeaderStream& stream) const;
  /// `stream` is about to be destroyed. `keeps_units` means that its log may continue without it.
  void record_detachment(const LeaderStream& stream, bool keeps_units);
  void record_close() { references_.reset(); }

  /// Of the detached stream.
  const PerSource<uint64_t>& get_forwarded_end() const { return forwarded_end_; }
  /// Returns what a session that has published to the interrupted `channel` is told.
  Error make_leave_error(ChannelId channel) const;

 private:
  IngestContext& context_;
  const PublishRequest& request_;
  std::shared_ptr<ReferenceFrames> references_;
  PerSource<uint64_t> forwarded_end_;
  bool is_continuation_ = false;
  bool is_interrupted_ = false;
};

}  // namespace tracksplit
