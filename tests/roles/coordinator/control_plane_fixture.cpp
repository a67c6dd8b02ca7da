#include "roles/coordinator/control_plane_fixture.h"

#include <fmt/format.h>

#include "adapters/links/status_query.h"
#include "app/admin/cluster_client.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {
namespace {

/// A publisher then asks again.
bool is_open_timeout(const std::variant<ChannelId, Error>& result) {
  const Error* error = std::get_if<Error>(&result);
  return error != nullptr && error->message.starts_with("no coordinator admitted");
}

}  // namespace

ChannelRequest make_request(const std::string& name) {
  return {.name = name, .rates = {.video = {33'333us, 2500}, .audio = {20ms, 64}}};
}

void ControlPlaneTest::start_cluster(int merger_count, bool has_processors) {
  for (int index = 0; index < 3; ++index) {
    coordinators_.push_back({simulation_.add_host(fmt::format("coordinator-{}", index))});
    coordinator_addresses_.push_back(coordinators_.back().host.get_name() + ":1");
    start_coordinator(coordinators_.back());
  }
  ingest_ = &add_node({.role = Role::ingest});
  for (int index = 0; index < merger_count; ++index) add_merger(index % 3);
  if (has_processors) {
    add_processors(Role::video_processor, 2, 64);
    add_processors(Role::audio_processor, 2, 64);
  }
  edge_ = &add_node({.role = Role::edge});
  wait_for_nodes();
}

void ControlPlaneTest::start_coordinator(TestCoordinator& node) {
  const std::string& name = node.host.get_name();
  node.store = std::make_unique<MemoryStore>(node.host, store_state_, store_latency_);
  MonitorOptions monitor{.get_unix_time = [this] { return unix_time_ + simulation_.get_time(); }};
  if (receive_events_) {
    monitor.send_events = [this, &node](const EventPage& page, const auto& on_done) {
      node.host.post(std::bind_front(on_done, receive_events_(page)));
    };
  }
  node.coordinator =
      std::make_unique<Coordinator>(node.host, *node.store,
                                    CoordinatorOptions{.node = {.name = name, .listen_address = name + ":1"},
                                                       .policy = policy_,
                                                       .monitor = monitor,
                                                       .load_signing_key = [this] { return signing_key_; },
                                                       .cluster_id = cluster_id_});
}

void ControlPlaneTest::kill_coordinator(TestCoordinator& node) {
  node.host.crash();
  node.coordinator.reset();
  node.store.reset();
}

void ControlPlaneTest::restart_coordinators() {
  for (TestCoordinator& node : coordinators_) kill_coordinator(node);
  for (TestCoordinator& node : coordinators_) start_coordinator(node);
  simulation_.run_for(5s);
  wait_for_nodes();
}

AdminOutcome ControlPlaneTest::execute_request(const AdminRequest& request) {
  if (request.action == AdminAction::create_channel) watch_name(request.name);
  if (operator_host_ == nullptr) operator_host_ = &simulation_.add_host("admin-client");
  ClusterClient client(*operator_host_, coordinator_addresses_);
  std::optional<AdminOutcome> outcome;
  client.execute_request(request, [&](const AdminResult& result) { outcome = result.outcome; });
  EXPECT_TRUE(simulation_.run_until([&] { return outcome.has_value(); }, 60s));
  simulation_.run_for(10ms);
  return outcome.value();
}

TestCoordinator& ControlPlaneTest::get_leader() {
  for (TestCoordinator& node : coordinators_) {
    if (node.coordinator && !node.host.is_paused() && node.coordinator->is_leader()) return node;
  }
  throw std::runtime_error("no coordinator leads");
}

TestNode& ControlPlaneTest::add_node(NodeEntry entry) {
  entry.id = NodeId{nodes_.size() + 1};
  const std::string host_name = fmt::format("node-{}", nodes_.size() + 1);
  if (entry.name.empty()) entry.name = host_name;
  entry.peer_address = host_name + ":1";
  nodes_.push_back({simulation_.add_host(host_name), std::move(entry)});
  nodes_.back().watches_all_names = new_nodes_watch_all_names_;
  start_node(nodes_.back());
  return nodes_.back();
}

TestNode& ControlPlaneTest::add_merger(int zone_index) {
  return *mergers_.emplace_back(
      &add_node({.role = Role::merger, .zone = fmt::format("zone-{}", zone_index)}));
}

void ControlPlaneTest::add_processors(Role role, int count, uint64_t core_count, uint32_t max_track_count) {
  for (int index = 0; index < count; ++index) {
    add_node(
        {.role = role, .capacity_microcores = core_count * 1'000'000, .max_item_count = max_track_count});
  }
}

void ControlPlaneTest::start_node(TestNode& node) {
  if (node.entry.role == Role::merger) ++node.entry.boot_id;
  node.links =
      std::make_unique<LinkPool>(node.host, Hello{node.entry.id, node.entry.role},
                                 LinkPool::Handlers{.on_frame = [&node](Link& link, const Frame& frame) {
                                   node.directory->serve_cached_view(link, frame);
                                 }});
  node.links->listen(node.entry.peer_address);
  node.directory = std::make_unique<DirectoryClient>(
      node.host, DirectoryClientOptions{.self_id = node.entry.id,
                                        .coordinator_addresses = coordinator_addresses_,
                                        .cache = node.cache,
                                        .store_cache = [&node](const Bytes& cache) { node.cache = cache; },
                                        .copies = Bytes::copy_from(node.copies),
                                        .store_copies =
                                            [&node](const Bytes& content, bool is_replacement) {
                                              if (is_replacement) node.copies.clear();
                                              node.copies += content.as_text();
                                            },
                                        .on_drain_request = [&node] { node.directory->announce_drain(); },
                                        .check_stage =
                                            [this](const CheckStage& check, const auto& on_reply) {
                                              if (const auto reply = check_stage_(check)) on_reply(*reply);
                                            }});
  node.directory->start(
      node.entry,
      {.on_channel_change = [this, &node](ChannelId id) { follow_channel(node, id); },
       .get_load =
           [&node] {
             if (node.entry.role == Role::ingest)
               node.load.item_count = node.directory->get_channels().size();
             return node.load;
           },
       .on_publisher_move = [&node](ChannelId id,
                                    const std::string& address) { node.moved_publishers[id] = address; },
       .measure_activity = [this, &node] { return measure_activity(node); },
       .list_replica_ids = [&node] { return node.replica_ids; }});
  node.watches.clear();
  if (!node.watches_all_names) return;
  for (const std::string& name : watched_names_) node.watches.push_back(node.directory->hold_name(name));
}

void ControlPlaneTest::watch_name(const std::string& name) {
  if (!watched_names_.insert(name).second) return;
  for (TestNode& node : nodes_) {
    if (node.directory && node.watches_all_names) node.watches.push_back(node.directory->hold_name(name));
  }
}

ReportActivity ControlPlaneTest::measure_activity(TestNode& node) const {
  ReportActivity report{.moves = std::exchange(node.moves, {}), .refusals = std::exchange(node.refusals, {})};
  for (const auto& [id, leader] : leaders_) {
    if (leader.second == node.entry.id) report.outputs.emplace_back(output_activity_).channel = id;
  }
  if (node.entry.role == Role::edge) report.ended_audiences = ended_audiences_;
  return report;
}

void ControlPlaneTest::kill_node(TestNode& node) {
  node.host.crash();
  node.directory.reset();
  node.links.reset();
  refresh_reports();
}

TestNode& ControlPlaneTest::get_node(NodeId id) {
  return *std::next(nodes_.begin(), static_cast<ptrdiff_t>(to_integer(id) - 1));
}

void ControlPlaneTest::wait_for_nodes() {
  const auto is_registered = [this](const TestNode& node) {
    if (!node.directory) return true;
    const NodeEntry* entry = get_view().find_node(node.entry.id);
    return entry != nullptr && entry->state == NodeState::up && node.directory->is_coordinator_reachable();
  };
  for (int step = 0; step < 200 && !std::ranges::all_of(nodes_, is_registered); ++step)
    simulation_.run_for(50ms);
  ASSERT_TRUE(std::ranges::all_of(nodes_, is_registered));
}

void ControlPlaneTest::follow_channel(TestNode& merger, ChannelId id) {
  if (merger.entry.role != Role::merger) return;
  const ChannelEntry* entry = merger.directory->find_channel(id);
  if (entry == nullptr || !contains_node(entry->replicas, merger.entry.id)) {
    return merger.directory->withdraw_report(id);
  }
  const auto is_running = [this](NodeId node) {
    return get_node(node).directory != nullptr && !get_node(node).host.is_paused();
  };
  const bool can_start =
      entry->state != ChannelState::starting || std::ranges::all_of(entry->replicas, is_running);
  const auto first_running = std::ranges::find_if(entry->replicas, is_running);
  if (!can_start || first_running == entry->replicas.end() || *first_running != merger.entry.id) {
    return merger.directory->withdraw_report(id);
  }
  auto& [term, leader] = leaders_[id];
  term = std::max(term, entry->get_generation_term());
  if (std::exchange(leader, merger.entry.id) != merger.entry.id) ++term;
  ChannelReport report{
      .channel = id,
      .term = term,
      .settled_placement_version = entry->placement_version,
      .is_started = true,
      .complete_voter_count = static_cast<uint8_t>(std::ranges::count_if(entry->replicas, is_running))};
  if (edit_report_) edit_report_(report);
  merger.directory->report_channel(report);
}

void ControlPlaneTest::refresh_reports() {
  for (TestNode* merger : mergers_) {
    if (!merger->directory) continue;
    merger->host.post([this, merger] {
      for (const auto& [id, entry] : merger->directory->get_channels()) follow_channel(*merger, id);
    });
  }
}

ControlPlaneTest::OpenResult ControlPlaneTest::open_channel(const ChannelRequest& request,
                                                            ChannelId awaited_incarnation) {
  watch_name(request.name);
  std::optional<OpenResult> result;
  ingest_->directory->open_channel(request, awaited_incarnation, [&](const OpenResult& outcome) {
    if (const ChannelId* id = std::get_if<ChannelId>(&outcome)) {
      EXPECT_EQ(get_entry(*id).state, ChannelState::live);
    }
    result = outcome;
  });
  EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 10s));
  return result.value();
}

std::optional<Duration> ControlPlaneTest::report_stall(const std::vector<ChannelId>& channels,
                                                       Duration timeout) {
  std::map<ChannelId, Term> stalled_terms;
  for (const ChannelId id : channels) stalled_terms[id] = get_entry(id).get_generation_term();
  const auto have_generations = [&] {
    std::erase_if(stalled_terms, [&](const auto& item) {
      return get_view().find_channel(item.first)->get_generation_term() != item.second;
    });
    return stalled_terms.empty();
  };
  const Duration start_time = simulation_.get_time();
  for (Duration delay = 100ms; !simulation_.run_until(have_generations, delay); delay = 50ms) {
    const Duration stall_time = simulation_.get_time() - start_time;
    if (stall_time >= timeout) return std::nullopt;
    for (const auto& [id, term] : stalled_terms)
      ingest_->directory->request_takeover(
          {.channel = id, .generation_term = term, .stall_time = stall_time});
  }
  return simulation_.get_time() - start_time;
}

ChannelEntry ControlPlaneTest::take_over_channel(ChannelId id) {
  const std::vector<NodeId> replicas = get_entry(id).replicas;
  for (const size_t index : {0, 1}) get_node(replicas[index]).host.pause();
  EXPECT_TRUE(report_stall({id}));
  for (const size_t index : {0, 1}) get_node(replicas[index]).host.resume();
  simulation_.run_for(500ms);
  EXPECT_TRUE(get_entry(id).generations.at(get_entry(id).generations.size() - 1).is_established);
  return get_entry(id);
}

ChannelId ControlPlaneTest::start_channel(const std::string& name, StartRetry retry) {
  const Duration end_time = simulation_.get_time() + 5s;
  OpenResult result = open_channel(make_request(name));
  while (retry == StartRetry::enabled && is_open_timeout(result) && simulation_.get_time() < end_time)
    result = open_channel(make_request(name));
  EXPECT_LE(simulation_.get_time(), end_time);
  if (const Error* error = std::get_if<Error>(&result)) throw std::runtime_error(error->message);
  return std::get<ChannelId>(result);
}

std::vector<Error> ControlPlaneTest::open_channels(int count, StartRetry retry) {
  std::vector<Error> errors;
  int answer_count = 0;
  const Duration end_time = simulation_.get_time() + 8s;
  const std::function<void(const std::string&, bool)> send_request = [&](const std::string& name,
                                                                         bool is_first) {
    watch_name(name);
    ingest_->directory->open_channel(make_request(name), {}, [&, name, is_first](const OpenResult& result) {
      const Error* error = std::get_if<Error>(&result);
      const bool may_retry = is_first || (retry == StartRetry::enabled && simulation_.get_time() < end_time);
      if (is_open_timeout(result) && may_retry) return send_request(name, false);
      ++answer_count;
      if (error != nullptr) errors.push_back(*error);
    });
  };
  for (int index = 0; index < count; ++index) send_request(fmt::format("channel-{}", opened_count_++), true);
  EXPECT_TRUE(simulation_.run_until([&] { return answer_count == count; }, 10s));
  return errors;
}

nlohmann::json ControlPlaneTest::get_status(const std::string& channel_selector) {
  std::optional<StatusResult> result;
  const auto query = query_status(ingest_->host, get_leader().coordinator->get_address(), {channel_selector},
                                  1s, [&](StatusResult outcome) { result = std::move(outcome); });
  EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 2s));
  return nlohmann::json::parse(result.value().json.value());
}

size_t ControlPlaneTest::count_replicas(const TestNode& merger) const {
  return std::ranges::count_if(get_view().get_channels(), [&](const auto& channel) {
    return contains_node(channel.second.replicas, merger.entry.id) ||
           contains_node(channel.second.retiring, merger.entry.id);
  });
}

size_t ControlPlaneTest::count_leaders(const TestNode& merger) const {
  return std::ranges::count_if(get_view().get_channels(), [&](const auto& channel) {
    return channel.second.replicas.front() == merger.entry.id;
  });
}

}  // namespace tracksplit
