#include "roles/ingest/channel_attachment.h"

#include "base/core/check.h"

namespace tracksplit {
namespace {

constexpr int stream_counter_bit_count = 24;

}  // namespace

ChannelAttachment::ChannelAttachment(IngestContext& context, ConnectionId owner, ChannelId channel,
                                     const PublishRequest& request, bool is_backup, PublisherWriter& writer)
    : stream(context.runtime, channel, request, is_backup,
             context.histories.get_history(channel, request.session.id)),
      pacer(context, stream,
            [&writer](const ChannelSuspension& suspension) { writer.send_message(suspension); }),
      monitor(context, stream),
      cues(context.runtime, stream, *context.histories.get_history(channel, request.session.id), writer,
           request.keeps_cues),
      context_(context),
      owner_(owner),
      writer_(writer) {
  context_.connections_by_channel.emplace(channel, owner);
  context_.leaders.track_channel(channel);
}

ChannelAttachment::~ChannelAttachment() {
  const size_t erased_count = context_.connections_by_channel.erase({get_channel(), owner_});
  TRACKSPLIT_CHECK(erased_count == 1);
  context_.leaders.untrack_channel(get_channel());
}

ConnectionId ChannelAttachment::get_stream_owner(const StreamKey& key) {
  return ConnectionId{key.serial >> stream_counter_bit_count};
}

void ChannelAttachment::open_stream(Link& link) {
  ++context_.counters.stream_open_count;
  const uint64_t counter = ++open_count_ % (uint64_t{1} << stream_counter_bit_count);
  pacer.prepare_leader(link.get_peer());
  const uint64_t serial = to_integer(owner_) << stream_counter_bit_count | counter;
  cues.resend_cues(link, {get_channel(), serial});
  stream.open(link, serial);
}

void ChannelAttachment::open_closed_stream() {
  if (stream.get_link() != nullptr) return;
  if (Link* link = context_.leaders.find_leader_link(get_channel())) open_stream(*link);
}

void ChannelAttachment::reopen_stream() {
  stream.close(true);
  open_closed_stream();
}

void ChannelAttachment::handle_message(const InputProgress& message) {
  if (!stream.is_answered()) context_.leaders.confirm_leader(get_channel());
  pacer.record_progress();
  monitor.record_progress();
  const size_t unacknowledged_count = stream.count_unacknowledged_units();
  stream.apply_progress(message);
  if (stream.count_unacknowledged_units() >= unacknowledged_count) return;
  context_.leaders.confirm_commit(get_channel());
  cues.record_acknowledgement();
}

void ChannelAttachment::handle_message(const InputOccupied& /*message*/) {
  stream.close(false);
  context_.leaders.confirm_leader(get_channel());
  monitor.record_progress();
}

void ChannelAttachment::handle_message(const ReplayRequest& message) {
  context_.leaders.confirm_leader(get_channel());
  monitor.record_progress();
  if (!message.is_for_publisher) return;
  relay.record_request(message);
  writer_.send_message(message.range);
}

void ChannelAttachment::handle_message(const ReplayFinished& /*message*/) {
  monitor.record_progress();
  reopen_stream();
}

void ChannelAttachment::send_unit(Unit unit, const ArrivalStamp& arrival) {
  if (!stream.is_awaiting_progress()) monitor.record_progress();
  cues.record_unit(unit);
  if (pacer.admit_unit(unit) || stream.was_forwarded(unit)) {
    stream.send_unit(std::move(unit), arrival);
  } else {
    stream.discard_unit(unit);
  }
}

Duration ChannelAttachment::estimate_backlog() const {
  if (!stream.is_awaiting_progress()) return 0us;
  // One unit of each source is merely on its way.
  const double waiting_count = static_cast<double>(stream.count_unacknowledged_units()) - all_sources.size();
  return std::max(
      monitor.get_time_without_progress(),
      std::chrono::duration_cast<Duration>(1s * waiting_count / std::max(stream.get_unit_rate(), 1.0)));
}

}  // namespace tracksplit
