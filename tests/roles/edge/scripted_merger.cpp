#include "roles/edge/scripted_merger.h"

#include <algorithm>

#include "base/core/checksum.h"

namespace tracksplit {
namespace {

OutputUnit make_unit(Source source, BundleIndex index, const std::string& content) {
  const Bytes payload = Bytes::copy_from(content);
  return {.unit = {.source = source,
                   .sequence = index,
                   .timestamp = get_scripted_time(index),
                   .duration_us = 40'000,
                   .checksum = compute_checksum({payload.data(), payload.size()}),
                   .payload = payload}};
}

}  // namespace

Bundle ScriptedChannel::make_bundle(ChannelId channel, BundleIndex index, size_t output_index) {
  return ScriptedChannel().make_log_bundle(channel, index, output_index);
}

Bundle ScriptedChannel::make_log_bundle(ChannelId channel, BundleIndex index, size_t output_index) const {
  const auto get_name = [&](BundleIndex named_index) {
    ChannelId generation = channel;
    for (const OutputCut& cut : cuts)
      generation = named_index >= cut.shared_bundle_ends[0] ? cut.generation : generation;
    return std::to_string(to_integer(generation)) + "/" + std::to_string(named_index);
  };
  const BundleIndex sequence =
      index + (!cuts.empty() && index >= cuts.back().shared_bundle_ends[0] ? lost_count : 0);
  OutputUnit frame = make_unit(Source::video, sequence,
                               get_name(index) + "<" + get_name(index - 1) + " " + std::string(10'000, 'v'));
  if (index % join_interval == 0) frame.unit.flags |= unit_flags::keyframe;
  Bundle bundle{
      .index = index,
      .audio = {.packets = {make_unit(Source::audio, sequence, get_name(index) + languages[output_index])}},
      .video = {.frames = {frame}}};
  if (!cuts.empty() && index == caption_index) bundle.audio.captions = bundle.audio.packets;
  return bundle;
}

void ScriptedChannel::cut_log(ChannelId generation, BundleIndex shared_end,
                              std::optional<SourceTime> released_bound) {
  cuts.push_back({generation, {shared_end, shared_end}, released_bound});
  term = make_first_term(get_generation_number(term) + 1);
}

ScriptedMerger::ScriptedMerger(Runtime& runtime, NodeId id, std::map<ChannelId, ScriptedChannel>& channels)
    : runtime_(runtime),
      id_(id),
      channels_(channels),
      links_(runtime, Hello{.node = id, .role = Role::merger},
             {.on_frame =
                  [this](Link& link, const Frame& frame) {
                    dispatch_frame<WatchLeader, Subscribe, CloseStream>(
                        frame, [&](const auto& message) { handle_message(link, message); });
                  },
              .on_up = [](Link&) {},
              .on_down = [](Link&, LinkLoss) {}}),
      address_(links_.listen("127.0.0.1:0")),
      timer_(runtime, 2ms, [this] { send_updates(); }) {}

void ScriptedMerger::handle_message(Link& link, const Subscribe& request) {
  const ScriptedChannel& channel = channels_.at(request.stream.channel);
  if (channel.leader != id_) return link.send(CloseStream{request.stream, {.code = ErrorCode::unavailable}});
  const BundleIndex last_index = std::max<BundleIndex>(std::ranges::min(channel.released_ends), 1) - 1;
  BundleIndex first = request.first_bundle.value_or(last_index - last_index % ScriptedChannel::join_interval +
                                                    channel.join_offset);
  if (first < channel.first_retained_index) {
    return link.send(CloseStream{request.stream, {.code = ErrorCode::cursor_expired}});
  }
  if (request.starts_at_join_point)
    first = std::max(first - first % ScriptedChannel::join_interval, channel.first_retained_index);
  link.send(SubscribeAccepted{request.stream,
                              first,
                              MediaFormat::synthetic,
                              ScriptedChannel::languages,
                              {},
                              0,
                              channel.hold_time,
                              channel.cuts,
                              std::nullopt,
                              channel.caption_index ? std::vector<uint8_t>{0, 1} : std::vector<uint8_t>{}});
  const bool is_cached = first + ScriptedChannel::cached_bundle_count > last_index;
  const Instant start_time = runtime_.now() + (is_cached ? 0us : channel.disk_read_time);
  subscriptions_.push_back(
      {link.get_id(), request, first, {first, first}, start_time, channel.hold_time, channel.term});
}

void ScriptedMerger::handle_message(Link& link, const CloseStream& close) {
  std::erase_if(subscriptions_, [&](const Subscription& subscription) {
    return subscription.link == link.get_id() && subscription.request.stream == close.stream;
  });
}

void ScriptedMerger::send_updates() {
  for (auto& [key, term] : notified_terms_) {
    const ScriptedChannel& channel = channels_.at(key.second);
    Link* link = links_.find(key.first);
    if (link == nullptr || channel.leader != id_ || std::exchange(term, channel.term) == channel.term)
      continue;
    link->send(LeaderNotice{key.second, channel.term, id_});
  }
  std::erase_if(subscriptions_, [this](Subscription& subscription) { return send_parts(subscription); });
}

bool ScriptedMerger::send_parts(Subscription& subscription) {
  const StreamKey stream = subscription.request.stream;
  const ScriptedChannel& channel = channels_.at(stream.channel);
  Link* link = links_.find(subscription.link);
  if (link == nullptr) return true;
  if (channel.leader != id_ ||
      get_generation_number(channel.term) != get_generation_number(subscription.term)) {
    link->send(CloseStream{stream, {.code = ErrorCode::unavailable}});
    return true;
  }
  if (runtime_.now() < subscription.start_time) return false;
  // end_bundle is ignored, as the protocol allows.
  for (size_t output = 0; output < subscription.next_audio.size(); ++output) {
    for (BundleIndex& index = subscription.next_audio[output]; index < channel.released_ends[output];
         ++index) {
      const Bundle bundle = channel.make_log_bundle(stream.channel, index - channel.repeated_count, output);
      if (index == subscription.next_video) {
        const ClockReading now{ClockId{to_integer(id_)}, runtime_.now().time_since_epoch()};
        SentArrival arrival{.send_time = now};
        arrival.arrival.units.video = {now.unix_time + channel.hold_time - subscription.playout_delay};
        std::vector<LostRange> losses;
        if (channel.lost_count != 0 && index == channel.cuts.back().shared_bundle_ends[0]) {
          for (const Source source : all_sources)
            losses.push_back(
                {source, get_scripted_time(index), get_scripted_time(index + channel.lost_count)});
        }
        link->send(VideoPart{stream, subscription.next_video++, index % ScriptedChannel::join_interval == 0,
                             channel.is_private, arrival, losses, bundle.cues, bundle.timeline,
                             bundle.video});
      }
      link->send(AudioPart{stream, index, static_cast<uint8_t>(output), bundle.audio});
    }
  }
  if (channel.is_ended) link->send(OutputEnded{.stream = stream});
  return channel.is_ended;
}

}  // namespace tracksplit
