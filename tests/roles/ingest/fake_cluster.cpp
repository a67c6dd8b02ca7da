#include "roles/ingest/fake_cluster.h"

#include "base/core/checksum.h"

namespace tracksplit {

const ChannelEntry* FakeDirectory::find_channel_by_name(const std::string& name) const {
  const ChannelEntry* latest = nullptr;
  for (const auto& [id, entry] : state_.channels) {
    if (entry.name == name) latest = &entry;
  }
  return latest;
}

void FakeDirectory::open_channel(const ChannelRequest& request, ChannelId /*awaited_incarnation*/,
                                 OpenHandler on_open) {
  runtime_.post([this, request, on_open = std::move(on_open)] {
    if (!state_.is_coordinator_reachable) return on_open(Error{.code = ErrorCode::unavailable});
    if (state_.admission_refusal) return on_open(*state_.admission_refusal);
    if (!state_.can_place_channel) return on_open(Error{.code = ErrorCode::unavailable});
    const ChannelId id{state_.channels.size() + 1};
    state_.channels[id] = {.id = id,
                           .name = request.name,
                           .state = ChannelState::live,
                           .replicas = state_.placement,
                           .config = ChannelConfig{.request = request}};
    on_open(id);
  });
}

FakeMerger::FakeMerger(SimulatedRuntime& host, FakeClusterState& state, NodeId id)
    : state_(state),
      id_(id),
      links_(host, {id, Role::merger},
             {.on_frame =
                  [this](Link& link, const Frame& frame) {
                    dispatch_frame<WatchLeader, OpenInput, InputUnit, SuspendInput, EndInput, IngestSealed,
                                   ReplayOffer, ReplayUnit, ReplayEnd, PayloadReply>(
                        frame, [&](const auto& message) { handle_message(link, message); });
                  },
              .on_up = [](Link&) {},
              .on_down = [](Link&, LinkLoss) {}}) {
  state.nodes[id] = {.id = id, .role = Role::merger, .peer_address = links_.listen(host.get_name() + ":1")};
}

void FakeMerger::announce_leadership() {
  for (const auto& [link_id, channel] : watches_) {
    Link* link = links_.find(link_id);
    if (link != nullptr && is_leading()) link->send(LeaderNotice{channel, state_.term, id_});
  }
}

void FakeMerger::announce_lag(const MergerLag& lag) {
  is_lagging_ = lag != MergerLag{};
  if (!is_lagging_) process_units(queue_.size());
  for (const auto& [link_id, channel] : watches_) {
    if (Link* link = links_.find(link_id)) link->send(lag);
  }
}

void FakeMerger::process_units(size_t unit_count) {
  for (; unit_count > 0 && !queue_.empty(); --unit_count, queue_.pop_front()) {
    if (Link* link = links_.find(queue_.front().first)) link->send(queue_.front().second);
  }
}

void FakeMerger::request_payloads() {
  for (const auto& [link_id, channel] : watches_) {
    if (Link* link = links_.find(link_id))
      link->send(PayloadRequest{{channel}, state_.logs[channel].session_id, state_.deferral.value().term});
  }
}

void FakeMerger::handle_message(Link& link, const WatchLeader& message) {
  watches_.emplace_back(link.get_id(), message.channel);
  if (is_leading()) link.send(LeaderNotice{message.channel, state_.term, id_});
}

void FakeMerger::handle_message(Link& link, const OpenInput& message) {
  const PublisherSession& session = message.session;
  sessions_[{link.get_id(), message.stream.serial}] = session;
  FakeLog& log = state_.logs[message.stream.channel];
  if (message.is_probe) {
    const ErrorCode code = log.progress.is_ended ? ErrorCode::channel_ended : ErrorCode::invalid_request;
    return link.send(CloseStream{message.stream, {.code = code}});
  }
  if (is_replaying(link, message.stream)) return;
  if (message.min_term > state_.term) {
    refused_streams_.insert({link.get_id(), message.stream.serial});
    return link.send(CloseStream{message.stream, {.code = ErrorCode::unavailable}});
  }
  if (is_leading() && log.session_id != session.id && session.resumed_incarnation == ChannelId::none) {
    log.session_id = session.id;
    log.progress = {.next_sequence = session.first_sequence};
    log.attempt = 0;
  }
  if (log.session_id == session.id) log.attempt = std::max(log.attempt, session.attempt);
  if (find_log(link, message.stream) != nullptr && !state_.is_leader_uncommitted) {
    link.send(InputProgress{.stream = message.stream, .progress = log.progress, .term = state_.term});
  }
}

void FakeMerger::handle_message(Link& link, const ReplayOffer& message) {
  const PerSource<uint64_t>& next = state_.logs[message.stream.channel].progress.next_sequence;
  const PerSource<uint64_t>& end = message.settled.end_sequence;
  if (!is_leading() || get_generation_number(state_.term) <= get_generation_number(message.settled.term) ||
      (end.video <= next.video && end.audio <= next.audio)) {
    return;
  }
  offers_[link.get_id()] = message;
  link.send(ReplayRequest{message.stream, message.session_id, {next, end}, false, state_.deferral});
}

void FakeMerger::handle_message(Link& /*link*/, const ReplayUnit& message) {
  const Unit& unit = message.stamped.unit;
  state_.logs[message.stream.channel].replayed_units.try_emplace({unit.source, unit.sequence},
                                                                 message.stamped);
}

void FakeMerger::handle_message(Link& link, const ReplayEnd& message) {
  if (!is_replaying(link, message.stream)) return;
  ReplayOffer& offer = offers_.at(link.get_id());
  FakeLog& log = state_.logs[message.stream.channel];
  PerSource<uint64_t>& next = log.progress.next_sequence;
  for (;;) {
    const Source source = next.video <= next.audio ? Source::video : Source::audio;
    const auto found = log.replayed_units.find({source, next[source]});
    if (found == log.replayed_units.end()) break;
    log.units.push_back(found->second.unit);
    ++next[source];
  }
  const PerSource<uint64_t> end = offer.settled.end_sequence;
  if (next != end && std::exchange(offer.has_publisher_ring, false))
    return link.send(ReplayRequest{message.stream, message.session_id, {next, end}, true});
  // The publisher of a closed connection may return. Otherwise the rest is lost.
  if (message.stream.serial == 0) return void(offers_.erase(link.get_id()));
  next = {std::max(next.video, end.video), std::max(next.audio, end.audio)};
  offers_.erase(link.get_id());
  link.send(ReplayFinished{message.stream});
}

void FakeMerger::handle_message(Link& link, const InputUnit& message) {
  FakeLog* log = find_log(link, message.stream);
  const Unit& unit = message.unit;
  if (log == nullptr || unit.sequence < log->progress.next_sequence[unit.source]) return;
  ASSERT_EQ(unit.sequence, log->progress.next_sequence[unit.source]++);
  if (unit.payload.empty()) {
    log->progress.rejected.push_back({unit.source, RejectReason::late, unit.sequence, unit.sequence + 1});
  } else {
    log->units.push_back(unit);
  }
  acknowledge_input(link, {message.stream, log->progress});
}

void FakeMerger::handle_message(Link& link, const SuspendInput& message) {
  FakeLog* log = find_log(link, message.stream);
  if (log == nullptr) return;
  for (const Source source : all_sources) {
    uint64_t& next_sequence = log->progress.next_sequence[source];
    ASSERT_LE(message.first_sequence[source], next_sequence);
    if (message.end_sequence[source] <= next_sequence) continue;
    log->progress.rejected.push_back(
        {source, RejectReason::suspended, next_sequence, message.end_sequence[source]});
    next_sequence = message.end_sequence[source];
  }
  acknowledge_input(link, {message.stream, log->progress});
}

bool FakeMerger::is_replaying(const Link& link, const StreamKey& stream) const {
  const auto offer = offers_.find(link.get_id());
  return offer != offers_.end() && offer->second.stream == stream;
}

void FakeMerger::acknowledge_input(Link& link, const InputProgress& progress) {
  if (is_lagging_) {
    queue_.emplace_back(link.get_id(), progress);
  } else if (!state_.is_withholding_acks) {
    link.send(progress);
  }
}

void FakeMerger::handle_message(Link& link, const EndInput& message) {
  FakeLog* log = find_log(link, message.stream);
  if (log == nullptr) return;
  log->progress.is_ended = true;
  link.send(InputProgress{message.stream, log->progress});
}

FakeLog* FakeMerger::find_log(Link& link, const StreamKey& stream) {
  FakeLog& log = state_.logs[stream.channel];
  const bool is_leader = is_leading();
  if (is_replaying(link, stream) || refused_streams_.contains({link.get_id(), stream.serial})) return nullptr;
  const PublisherSession& session = sessions_.at({link.get_id(), stream.serial});
  if (is_leader && session.id == log.session_id && session.attempt == log.attempt) return &log;
  link.send(CloseStream{stream, {.code = is_leader ? ErrorCode::replaced : ErrorCode::unavailable}});
  return nullptr;
}

FakeClusterTest::FakeClusterTest() {
  const auto check_token = [](std::string_view channel, std::string_view token) {
    if (token == "limited") return TokenVerdict{.grant = {.settings = {"synthetic"}, .max_kbps = {100, 64}}};
    return channel == "protected" && token != "secret" ? TokenVerdict{"wrong token"}
                                                       : TokenVerdict{.grant = {.is_unrestricted = true}};
  };
  for (size_t index = 0; index < merger_count; ++index) {
    merger_hosts.push_back(&simulation.add_host("merger" + std::to_string(index)));
    mergers.push_back(std::make_unique<FakeMerger>(*merger_hosts.back(), state, get_merger_id(index)));
    state.placement.push_back(get_merger_id(index));
  }
  state.leader = get_merger_id(0);
  for (size_t index = 0; index < ingest_count; ++index) {
    const std::string name = "ingest" + std::to_string(index);
    SimulatedRuntime& host = *ingest_hosts.emplace_back(&simulation.add_host(name));
    ingests.push_back(
        std::make_unique<Ingest>(host, directories.emplace_back(host, state, NodeId{100 + index}),
                                 IngestOptions{.node = {.name = name, .check_token = check_token},
                                               .max_connection_count = max_connection_count}));
    addresses.push_back(ingests.back()->get_client_address());
  }
}

ChannelRequest FakeClusterTest::make_request(std::string name) {
  return {.name = std::move(name), .rates = {.video = {20ms, 100}, .audio = {20ms, 64}}};
}

Unit FakeClusterTest::make_unit(Source source, uint64_t sequence, size_t size) {
  Unit unit{.source = source,
            .sequence = sequence,
            .timestamp = SourceTime(20ms * sequence),
            .duration_us = 20'000,
            .payload = Bytes::copy_from(std::string(size, static_cast<char>(sequence)))};
  unit.checksum = compute_checksum(unit.payload);
  return unit;
}

void FakeClusterTest::elect_merger(size_t index) {
  ++state.term;
  state.leader = get_merger_id(index);
  mergers[index]->announce_leadership();
}

void FakeClusterTest::crash_merger(size_t index) {
  merger_hosts[index]->crash();
  mergers[index].reset();
}

void FakeClusterTest::crash_ingest(size_t index) {
  ingest_hosts[index]->crash();
  ingests[index].reset();
}

}  // namespace tracksplit
