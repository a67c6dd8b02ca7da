#include "roles/edge/scripted_merger.h"

#include <algorithm>

#include "base/core/checksum.h"
#include "protocol/peer/live_salvage.h"

namespace tracksplit {
namespace {

OutputUnit make_unit(ChannelId channel, Source source, BundleIndex index, const std::string& content) {
  const Bytes payload = Bytes::copy_from(content);
  return {.unit = {.source = source,
                   .sequence = index,
                   .timestamp = SourceTime(1h * (to_integer(channel) / 10) + 40ms * index),
                   .duration_us = 40'000,
                   .checksum = compute_checksum({payload.data(), payload.size()}),
                   .payload = payload}};
}

}  // namespace

Bundle ScriptedChannel::make_bundle(ChannelId channel, BundleIndex index, size_t output_index) {
  BundleIndex frame_index =
      index < first_live_salvage_bundle ? index : LiveSalvageId::find_output_bundle(index);
  if (index >= SalvageTailId::first_bundle) {
    const SalvageTailId id = SalvageTailId::decode_index(index);
    frame_index = id.origin + id.previous_unit_count;
  }
  const std::string label = std::to_string(to_integer(channel)) + "/" + std::to_string(index);
  return {
      .index = index,
      .audio = {.packets = {make_unit(channel, Source::audio, frame_index, label + languages[output_index])}},
      .video = {
          .frames = {make_unit(channel, Source::video, frame_index, label + std::string(10'000, 'v'))}}};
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
  if (request.first_bundle >= first_live_salvage_bundle) return send_live_salvage(link, request);
  const BundleIndex last_index = std::max<BundleIndex>(std::ranges::min(channel.released_ends), 1) - 1;
  const BundleIndex first = request.first_bundle.value_or(
      last_index - last_index % ScriptedChannel::join_interval + channel.join_offset);
  if (first < channel.first_retained_index) {
    return link.send(CloseStream{request.stream, {.code = ErrorCode::cursor_expired}});
  }
  link.send(SubscribeAccepted{
      request.stream, first, MediaFormat::synthetic, ScriptedChannel::languages, {}, 0, channel.hold_time});
  const bool is_cached = first + ScriptedChannel::cached_bundle_count > last_index;
  const Instant start_time = runtime_.now() + (is_cached ? 0us : channel.disk_read_time);
  subscriptions_.push_back({link.get_id(), request, first, {first, first}, start_time, channel.hold_time});
}

void ScriptedMerger::handle_message(Link& link, const CloseStream& close) {
  std::erase_if(subscriptions_, [&](const Subscription& subscription) {
    return subscription.link == link.get_id() && subscription.request.stream == close.stream;
  });
}

void ScriptedMerger::send_live_salvage(Link& link, const Subscribe& request) {
  const StreamKey stream = request.stream;
  const BundleIndex first = *request.first_bundle;
  link.send(SubscribeAccepted{stream, first, MediaFormat::synthetic, ScriptedChannel::languages});
  const bool is_tail = first >= SalvageTailId::first_bundle;
  const auto [origin, bundle_count] = is_tail ? LiveSalvageId{0, 1} : LiveSalvageId::decode_index(first);
  for (BundleIndex index = first; index < first + bundle_count; ++index) {
    link.send(VideoPart{stream,
                        index,
                        true,
                        false,
                        std::nullopt,
                        {},
                        ScriptedChannel::make_bundle(stream.channel, index, 0).video});
    for (size_t output = 0; output < ScriptedChannel::languages.size(); ++output) {
      link.send(AudioPart{stream, index, static_cast<uint8_t>(output),
                          ScriptedChannel::make_bundle(stream.channel, index, output).audio});
    }
  }
  OutputEnded end{.stream = stream, .is_interrupted = true};
  if (const uint64_t count = channels_.at(stream.channel).salvage_bundle_count;
      count > 0 && bundle_count == 0)
    end.live_salvage_start = LiveSalvageId{origin, count}.get_first_bundle();
  if (channels_.at(stream.channel).has_salvage_tail && bundle_count > 0 && !is_tail) {
    end.live_salvage_start = SalvageTailId{origin, bundle_count, bundle_count + 1}.get_first_bundle();
    end.last_resumable_bundle = first + bundle_count;
  }
  link.send(end);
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
  if (channel.leader != id_) {
    link->send(CloseStream{stream, {.code = ErrorCode::unavailable}});
    return true;
  }
  if (runtime_.now() < subscription.start_time) return false;
  // end_bundle is ignored, as the protocol allows.
  for (size_t output = 0; output < subscription.next_audio.size(); ++output) {
    for (BundleIndex& index = subscription.next_audio[output]; index < channel.released_ends[output];
         ++index) {
      const Bundle bundle =
          ScriptedChannel::make_bundle(stream.channel, index - channel.repeated_count, output);
      if (index == subscription.next_video) {
        const ClockReading now{ClockId{to_integer(id_)}, runtime_.now().time_since_epoch()};
        SentArrival arrival{.send_time = now};
        arrival.arrival.units.video = {now.unix_time + channel.hold_time - subscription.playout_delay};
        link->send(VideoPart{stream,
                             subscription.next_video++,
                             index % ScriptedChannel::join_interval == 0,
                             channel.is_private,
                             arrival,
                             {},
                             bundle.video});
      }
      link->send(AudioPart{stream, index, static_cast<uint8_t>(output), bundle.audio});
    }
  }
  if (channel.announces_catch_up && !std::exchange(subscription.has_caught_up, true))
    link->send(OutputCaughtUp{stream});
  if (channel.is_ended) link->send(OutputEnded{stream, channel.is_interrupted});
  return channel.is_ended;
}

}  // namespace tracksplit
