#include "roles/ingest/incarnation_handover.h"

#include <fmt/format.h>

namespace tracksplit {

void IncarnationHandover::record_acceptance(ChannelId channel) {
  references_ = context_.references.get_references(request_.channel.name, channel, request_.session.id);
}

void IncarnationHandover::keep_reference(const Unit& unit) {
  if (unit.source == Source::video)
    references_->add_frame(unit, get_video_history_duration(request_.channel.format));
}

void IncarnationHandover::set_interrupted(const LeaderStream& stream, bool is_interrupted) {
  if (std::exchange(is_interrupted_, is_interrupted) == is_interrupted) return;
  const auto& [video, audio] = stream.get_acknowledged_timestamps();
  context_.references.set_interruption(stream.get_key().channel, request_.session.id,
                                       is_interrupted ? std::max(video, audio) : std::nullopt);
  // The units must be there before the edges ask for the salvage, and the publisher may be redirected first.
  if (is_interrupted) send_carried_units(stream);
}

void IncarnationHandover::send_carried_units(const LeaderStream& stream) const {
  context_.carrier.send_units(stream.list_carried_units());
}

void IncarnationHandover::record_detachment(const LeaderStream& stream, bool keeps_units) {
  if (keeps_units) context_.carrier.keep_units(stream.list_forwarded_units());
  // The ingest of an earlier connection may have failed without this report.
  TimelineEnd acknowledged_end{stream.get_acknowledged_timestamps()};
  if (request_.session.resumed_incarnation != ChannelId::none)
    acknowledged_end.merge_from({request_.acknowledged_timestamps});
  if (acknowledged_end != TimelineEnd{})
    context_.directory.report_timeline_end(stream.get_key().channel, acknowledged_end);
  forwarded_end_ = stream.get_forwarded_end();
}

Error IncarnationHandover::make_leave_error(ChannelId channel) const {
  const ChannelEntry* latest = context_.directory.find_channel_by_name(request_.channel.name);
  if (latest != nullptr && latest->id > channel &&
      (!latest->is_continuation_of(channel) ||
       (latest->state > ChannelState::live && !latest->is_interrupted))) {
    return {.code = ErrorCode::replaced,
            .message = fmt::format("another publisher continued on incarnation={}", to_integer(latest->id))};
  }
  return {.code = ErrorCode::incarnation_lost,
          .message = fmt::format("incarnation={} cannot continue", to_integer(channel))};
}

}  // namespace tracksplit
