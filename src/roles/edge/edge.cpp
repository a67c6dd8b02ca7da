#include "roles/edge/edge.h"

#include "adapters/directory/relocation_schedule.h"
#include "adapters/directory/switch_schedule.h"
#include "adapters/status/status_document.h"
#include "roles/edge/relay_server.h"
#include "roles/edge/viewer_session.h"

namespace tracksplit {
namespace {

constexpr Duration drain_step_interval = 10ms;
/// A small audience leaves faster than drain_duration.
constexpr size_t min_drain_step_size = 4;
/// Slow viewers may need longer than this for their last bytes; they resume at their cursors anyway.
constexpr Duration drain_flush_timeout = default_timing.get_stall_timeout();
/// Connections beyond max_viewer_count, which are in their handshake or receiving a refusal.
constexpr size_t max_extra_connection_count = 1024;
/// A larger audience is worth a copy of its own in this zone, and its move would cost many handshakes.
constexpr uint32_t max_relocated_viewer_count = 32;

}  // namespace

class Edge::Impl {
 public:
  Impl(Runtime& runtime, Directory& directory, EdgeOptions options)
      : runtime_(runtime),
        directory_(directory),
        options_(std::move(options)),
        links_(runtime, Hello{.node = directory.get_self_id(), .role = Role::edge}, make_link_handlers(),
               options_.links),
        topology_(runtime, directory, options_),
        feeds_(runtime, directory, links_, topology_, options_),
        relay_(runtime, directory, feeds_),
        write_groups_(runtime, options_),
        load_(runtime, feeds_, write_groups_, options_),
        admission_(runtime, feeds_, topology_, load_, options_),
        context_{runtime,   directory,  options_,      feeds_,
                 topology_, admission_, write_groups_, [this](uint64_t id) { sessions_.erase(id); }},
        listener_(runtime.listen_for_clients(options_.client_listen_address, [this](auto connection) {
          if (admit_connection(*connection, ViewerProtocol::native))
            add_session(std::move(connection), ViewerOrigin::network);
        })) {
    listener_->set_transport_options(options_.transport);
    const NodeOptions& node = options_.node;
    directory.start(
        {.id = directory.get_self_id(),
         .role = Role::edge,
         .name = node.name,
         .zone = node.zone,
         .peer_address = node.get_advertised_address(links_.listen(node.listen_address)),
         .client_address = options_.serves_viewers ? node.get_public_address(get_client_address()) : "",
         .max_item_count = options_.max_viewer_count,
         .http_address = get_http_address(),
         .max_export_count = options_.max_export_count},
        {.on_node_change =
             [this](NodeId id) {
               topology_.handle_node_change();
               feeds_.handle_node_change(id);
               switch_schedule_.handle_node_change();
               publish_other_edges();
             },
         .on_channel_change = [this](ChannelId id) { handle_channel_change(id); },
         .get_load = [this] { return get_load(); },
         .on_block_change = [this] { handle_block_change(); },
         .measure_activity = [this] { return measure_activity(); }});
    publish_other_edges();
  }

  void start_drain(std::function<void()> on_drained) {
    on_drained_ = std::move(on_drained);
    directory_.announce_drain();
    admission_.start_draining();
    relay_.start_drain();
    drain_step_size_ = min_drain_step_size +
                       sessions_.size() / std::max<size_t>(options_.drain_duration / drain_step_interval, 1);
    drain_end_id_ = next_session_id_;
    drain_deadline_ = runtime_.now() + options_.drain_duration + drain_flush_timeout;
    drain_timer_.emplace(runtime_, drain_step_interval, [this] { run_drain_step(); });
  }

  ViewerSession& add_session(std::unique_ptr<Connection> connection, ViewerOrigin origin) {
    const uint64_t id = next_session_id_++;
    return *(sessions_[id] = std::make_unique<ViewerSession>(context_, id, std::move(connection), origin));
  }

  /// Sends the refusal if it returns false.
  bool admit_connection(Connection& connection, ViewerProtocol protocol) {
    if (sessions_.size() < options_.max_viewer_count + max_extra_connection_count) return true;
    ++context_.counters.refused_viewer_count;
    send_to_viewer(connection, protocol,
                   admission_.make_redirect(protocol, "this edge has too many connections"));
    return false;
  }

  std::string get_client_address() const { return listener_->get_address(); }

  StatusDocument get_status() const {
    const FeedPool::Statistics feeds = feeds_.get_statistics();
    const ViewerCounters& viewers = context_.counters;
    const bool is_registered = directory_.find_node(directory_.get_self_id()) != nullptr;
    return {
        .name = options_.node.name,
        .role = Role::edge,
        .node_id = directory_.get_self_id(),
        .is_ready = is_registered && !admission_.is_draining(),
        .item_count = count_external_viewers(),
        .counters = {{"admitted_viewer_count", viewers.admitted_viewer_count},
                     {"refused_viewer_count", viewers.refused_viewer_count},
                     {"slow_viewer_count", viewers.slow_viewer_count},
                     {"cut_off_viewer_count", viewers.cut_off_viewer_count},
                     {"switch_advice_count", viewers.switch_advice_count},
                     {"sent_bundle_count", viewers.sent_bundle_count + write_groups_.get_sent_bundle_count()},
                     {"lowered_rendition_count", viewers.adaptation.lowered_rendition_count},
                     {"raised_rendition_count", viewers.adaptation.raised_rendition_count},
                     {"skipped_bundle_count", viewers.adaptation.skipped_bundle_count},
                     {"padding_bytes", viewers.adaptation.padding_bytes},
                     {"group_write_count", write_groups_.get_write_count()},
                     {"subscription_count", feeds.subscription_count},
                     {"relay_failure_count", feeds.relay_failure_count}},
        .gauges = {{"connection_count", sessions_.size()},
                   {"live_feed_count", feeds.live_feed_count},
                   {"replay_feed_count", feeds.replay_feed_count},
                   {"relayed_feed_count", feeds.relayed_feed_count},
                   {"relay_subscriber_count", relay_.get_subscriber_count()},
                   {"cached_bytes", feeds.cached_byte_count},
                   {"write_interval_ms", write_groups_.get_write_interval() / 1ms},
                   {"viewer_load", load_.predict_load()},
                   {"utilization", runtime_.get_utilization()}},
        .histograms = {{"feed_gap", feeds_.get_gaps().collect_metric()}},
        .details = {{"client_address", options_.node.get_public_address(get_client_address())},
                    {"http_address", get_http_address()}}};
  }

 private:
  LinkPool::Handlers make_link_handlers() {
    return {.on_frame =
                [this](Link& link, const Frame& frame) {
                  if (link.is_dialed() ? feeds_.handle_frame(link, frame) : relay_.handle_frame(link, frame))
                    return;
                  link.handle_unknown_frame(frame);
                },
            .on_up =
                [this](Link& link) {
                  if (link.is_dialed()) feeds_.handle_link_up(link);
                },
            .on_down =
                [this](Link& link, LinkLoss loss) {
                  if (link.is_dialed()) return feeds_.handle_link_down(link, loss);
                  if (loss == LinkLoss::closed) relay_.handle_link_close(link);
                },
            .on_status = [this](const StatusRequest&) { return format_status(get_status()); },
            .on_suspicion_change =
                [this](Link& link) {
                  // The answer is then ready for LeaderTracker::describe_outage.
                  directory_.probe_coordinator();
                  if (link.is_dialed() && link.is_suspected()) feeds_.handle_link_suspected(link);
                },
            .is_fenced = [this](NodeId node) { return directory_.is_node_lost(node); }};
  }

  void handle_channel_change(ChannelId id) {
    if (const ChannelEntry* channel = directory_.find_channel(id);
        channel != nullptr && channel->is_stopped) {
      publish_access_rules();
      for (const auto& [session_id, session] : sessions_) session->handle_channel_stop(id);
    }
    feeds_.handle_channel_change(id);
  }

  void handle_block_change() {
    publish_access_rules();
    for (const auto& [session_id, session] : sessions_) session->enforce_token_verdict();
  }

  void publish_other_edges() {
    if (options_.on_edges_change)
      options_.on_edges_change(topology_.choose_http_addresses(max_listed_edge_count));
  }

  void publish_access_rules() const {
    if (!options_.on_access_change) return;
    AccessRules rules{.blocks = directory_.get_blocks()};
    for (const auto& [id, channel] : directory_.get_channels()) {
      if (!channel.is_stopped) continue;
      rules.stopped_incarnations.insert(id);
      for (const GenerationEntry& generation : channel.generations)
        rules.stopped_incarnations.insert(generation.id);
    }
    options_.on_access_change(std::move(rules));
  }

  std::string get_http_address() const {
    return options_.http_address.empty() ? "" : options_.node.get_public_address(options_.http_address);
  }

  ReportActivity measure_activity() const {
    ReportActivity report;
    if (options_.take_playbacks) report.playbacks = options_.take_playbacks();
    for (const auto& [id, channel] : directory_.get_channels()) {
      const Feed* feed = channel.state == ChannelState::ended ? feeds_.find_live_feed(id) : nullptr;
      if (feed != nullptr && feed->is_ended()) report.ended_audiences.push_back({id, feed->count_viewers()});
    }
    return report;
  }

  uint32_t count_external_viewers() const {
    return static_cast<uint32_t>(load_.get_viewer_count() - context_.internal_viewer_count);
  }

  NodeLoad get_load() const {
    const auto viewer_count = static_cast<uint32_t>(load_.get_viewer_count());
    const float share = static_cast<float>(viewer_count) / static_cast<float>(options_.max_viewer_count);
    return {.item_count = count_external_viewers(),
            .pressure = std::max(share, runtime_.get_utilization()),
            .late_echo_share = links_.compute_late_echo_share(),
            .network_delay = links_.get_network_delay()};
  }

  void advise_group(uint64_t group) {
    for (const auto& [id, session] : sessions_) {
      if (id % SwitchSchedule::group_count == group) session->send_switch_server();
    }
  }

  const NodeEntry* find_relocation_target(const ChannelEntry& channel) {
    const Feed* feed = feeds_.find_live_feed(channel.id);
    const NodeEntry* target = feed == nullptr ? nullptr : topology_.find_ranked_edge(channel.name, 0);
    if (target == nullptr) relocated_channels_.erase(channel.id);
    // The entry edge passes its overflow on to relayed feeds in groups, and would do so again.
    const uint32_t max_count =
        feeds_.is_relayed(channel.id) ? min_overflow_group_size - 1 : max_relocated_viewer_count;
    if (target == nullptr || relocated_channels_.contains(channel.id) ||
        load_.get_audience(channel.name).viewer_count > max_count)
      return nullptr;
    return feed->count_viewers() > max_count ? nullptr : target;
  }

  void relocate_viewers(ChannelId channel, const NodeEntry& edge) {
    std::erase_if(relocated_channels_, [this](ChannelId id) { return feeds_.find_live_feed(id) == nullptr; });
    relocated_channels_.insert(channel);
    for (const auto& [id, session] : sessions_) session->advise_relocation(channel, edge);
  }

  void run_drain_step() {
    auto session = sessions_.lower_bound(drain_next_id_);
    for (size_t count = 0; count < drain_step_size_ && session != sessions_.end(); ++count, ++session) {
      if (!session->second->send_switch_server()) session->second->redirect_viewer("this edge is draining");
      drain_next_id_ = session->first + 1;
    }
    // These viewers have found no other edge in time.
    if (runtime_.now() >= drain_deadline_ - drain_flush_timeout / 2) {
      for (const auto& [id, remaining] : sessions_) remaining->redirect_viewer("this edge is draining");
    }
    // Sessions from drain_end_id_ on began after the drain. They are refused, so it does not wait for them.
    const bool is_empty = sessions_.empty() || sessions_.begin()->first >= drain_end_id_;
    if (!is_empty && runtime_.now() < drain_deadline_) return;
    if (on_drained_) std::exchange(on_drained_, nullptr)();
  }

  Runtime& runtime_;
  Directory& directory_;
  const EdgeOptions options_;
  LinkPool links_;
  EdgeTopology topology_;
  FeedPool feeds_;
  RelayServer relay_;
  WriteGroupPool write_groups_;
  EdgeLoad load_;
  ViewerAdmission admission_;
  ViewerContext context_;
  std::map<uint64_t, std::unique_ptr<ViewerSession>> sessions_;
  uint64_t next_session_id_ = 0;
  std::unique_ptr<Listener> listener_;

  std::function<void()> on_drained_;
  size_t drain_step_size_ = 0;
  uint64_t drain_next_id_ = 0;
  uint64_t drain_end_id_ = 0;
  Instant drain_deadline_;
  std::optional<PeriodicTimer> drain_timer_;
  SwitchSchedule switch_schedule_{runtime_, directory_, [this](uint64_t group) { advise_group(group); }};
  /// Each feed's viewers are advised once, because the entry edge of a large audience sends them back.
  std::set<ChannelId> relocated_channels_;
  RelocationSchedule relocation_schedule_{
      runtime_,
      directory_,
      links_,
      {.find_target = [this](const ChannelEntry& channel,
                             const NodeEntry&) { return find_relocation_target(channel); },
       .on_due = std::bind_front(&Impl::relocate_viewers, this)}};
};

Edge::Edge(Runtime& runtime, Directory& directory, EdgeOptions options)
    : impl_(std::make_unique<Impl>(runtime, directory, std::move(options))) {}

Edge::~Edge() = default;

void Edge::start_drain(std::function<void()> on_drained) { impl_->start_drain(std::move(on_drained)); }

void Edge::accept_internal_viewer(std::unique_ptr<Connection> connection) {
  impl_->add_session(std::move(connection), ViewerOrigin::internal);
}

void Edge::accept_browser(std::unique_ptr<Connection> connection, WatchRequest request,
                          const std::optional<Error>& refusal) {
  if (!impl_->admit_connection(*connection, ViewerProtocol::browser)) return;
  ViewerSession& session = impl_->add_session(std::move(connection), ViewerOrigin::browser);
  refusal ? session.close(*refusal) : session.handle_request(std::move(request));
}

std::string Edge::get_client_address() const { return impl_->get_client_address(); }

StatusDocument Edge::get_status() const { return impl_->get_status(); }

}  // namespace tracksplit
