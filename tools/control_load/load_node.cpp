#include "control_load/load_node.h"

namespace tracksplit {
namespace {

constexpr Duration retry_delay = 200ms;

/// A new leader has a higher term, because it follows a failed one or a change of the placement.
Term compute_term(const ChannelEntry& entry, ptrdiff_t leader_index) {
  return static_cast<Term>(to_integer(entry.get_generation_term()) +
                           entry.placement_version * replication_factor + leader_index);
}

}  // namespace

LoadNode::LoadNode(Runtime& runtime, NodeEntry self, const std::vector<std::string>& coordinator_addresses,
                   Handlers handlers)
    : runtime_(runtime),
      role_(self.role),
      handlers_(std::move(handlers)),
      directory_(runtime, {.self_id = self.id, .coordinator_addresses = coordinator_addresses}),
      links_(runtime, Hello{self.id, self.role},
             {.on_frame = [this](Link& link,
                                 const Frame& frame) { directory_.serve_cached_view(link, frame); }}),
      retry_timer_(runtime.create_timer([this] {
        for (const std::string& name : std::exchange(refused_names_, {})) start_channel(name);
      })) {
  self.peer_address = links_.listen("127.0.0.1:0");
  directory_.start(self, {.on_node_change = [this](NodeId id) { handle_node_change(id); },
                          .on_channel_change = [this](ChannelId id) { follow_channel(id); },
                          .get_load = [this] { return get_load(); },
                          .on_block_change = [this] { handle_block_change(); },
                          .measure_activity = [this] { return measure_activity(); }});
}

void LoadNode::start_channel(const std::string& name) {
  const ChannelRequest request{.name = name, .rates = {.video = {33'333us, 100}, .audio = {20ms, 16}}};
  directory_.open_channel(request, {}, [this, name](const std::variant<ChannelId, Error>& result) {
    if (const Error* error = std::get_if<Error>(&result)) {
      handlers_.on_refusal(*error);
      refused_names_.push_back(name);
      if (!retry_timer_->is_running()) retry_timer_->start_at(runtime_.now() + retry_delay);
      return;
    }
    watch_channel(name);
    handlers_.on_start();
  });
}

void LoadNode::watch_channel(const std::string& name) {
  watches_.push_back(directory_.hold_name(name));
  if (const ChannelEntry* entry = directory_.find_channel_by_name(name)) follow_channel(entry->id);
}

void LoadNode::follow_channel(ChannelId id) {
  const ChannelEntry* entry = directory_.find_channel(id);
  channels_.erase(id);
  if (role_ == Role::ingest && entry != nullptr && entry->state == ChannelState::live) channels_.insert(id);
  if (role_ != Role::merger) return;
  if (entry == nullptr) return directory_.withdraw_report(id);
  const auto is_running = [this](NodeId merger) {
    const NodeEntry* node = directory_.find_node(merger);
    return node != nullptr && node->state < NodeState::down;
  };
  const auto leader = std::ranges::find_if(entry->replicas, is_running);
  if (leader == entry->replicas.end() || *leader != directory_.get_self_id())
    return directory_.withdraw_report(id);
  if (entry->state == ChannelState::live) channels_.insert(id);
  ChannelReport report{
      .channel = id,
      .term = compute_term(*entry, leader - entry->replicas.begin()),
      .settled_placement_version = entry->placement_version,
      .is_started = true,
      .is_ended = entry->state >= ChannelState::stopping,
      .complete_voter_count = static_cast<uint8_t>(std::ranges::count_if(entry->replicas, is_running))};
  if (entry->state != ChannelState::starting) {
    report.timeline_limit = SourceTime{timeline_reservation};
    report.session_id = to_integer(id);
  }
  directory_.report_channel(report);
}

void LoadNode::handle_node_change(NodeId id) {
  const NodeEntry* node = directory_.find_node(id);
  if (role_ != Role::merger || (node != nullptr && node->role != Role::merger)) return;
  for (const auto& [channel, entry] : directory_.get_channels()) {
    if (std::ranges::count(entry.replicas, id) != 0) follow_channel(channel);
  }
}

void LoadNode::handle_block_change() {
  if (role_ != Role::edge) return;
  for (const AccessBlock& block : directory_.get_blocks()) {
    if (block.kind <= BlockKind::credential && known_blocks_.insert(block).second)
      handlers_.on_block(block.name);
  }
}

NodeLoad LoadNode::get_load() const {
  return {.item_count = static_cast<uint32_t>(channels_.size()), .pressure = 0.2F, .queueing_delay = 100us};
}

ReportActivity LoadNode::measure_activity() const {
  ReportActivity report;
  if (role_ == Role::merger) report.storage.emplace();
  for (const ChannelId id : channels_) {
    if (role_ == Role::ingest) {
      report.publishers.push_back({id, "192.0.2.1:50000"});
      continue;
    }
    report.outputs.push_back({.channel = id,
                              .term = Term{1},
                              .input_age = 10ms,
                              .output_age = 10ms,
                              .output_time = SourceTime{runtime_.now().time_since_epoch()},
                              .delay = 30ms,
                              .kbps = {100, 16},
                              .has_seen_picture = true,
                              .has_seen_audio = true,
                              .has_publisher = true,
                              .viewer_count = 150});
  }
  return report;
}

}  // namespace tracksplit
