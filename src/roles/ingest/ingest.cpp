#include "roles/ingest/ingest.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <ranges>

#include "adapters/directory/relocation_schedule.h"
#include "adapters/directory/switch_schedule.h"
#include "adapters/status/status_document.h"
#include "roles/ingest/clock_announcer.h"
#include "roles/ingest/publisher_connection.h"

namespace tracksplit {
namespace {

constexpr Duration tick_interval = max_ingest_silence - publisher_heartbeat_interval;

}  // namespace

class Ingest::Impl {
 public:
  Impl(Runtime& runtime, Directory& directory, IngestOptions options)
      : options_(std::move(options)),
        links_(
            runtime, Hello{directory.get_self_id(), Role::ingest},
            {.on_frame = [this](Link& link, const Frame& frame) { handle_link_frame(link, frame); },
             .on_up = [this](Link& link) { handle_link_up(link); },
             .on_down = [this](Link& link, LinkLoss loss) { handle_link_down(link, loss); },
             .on_status = [this](const StatusRequest& request) { return format_status(get_status(request)); },
             // The answer is then ready for LeaderTracker::describe_outage.
             .on_suspicion_change = [&directory](Link&) { directory.probe_coordinator(); },
             .is_fenced = [&directory](NodeId node) { return directory.is_node_lost(node); }},
            options_.links),
        leaders_(runtime, directory, links_,
                 {.on_leader =
                      [this](ChannelId channel, Link& link) {
                        context_.histories.handle_leader(channel, link);
                        visit_channel(channel, [&](auto& publisher) { publisher.handle_leader(link); });
                      },
                  .on_leader_lost =
                      [this](ChannelId channel, Link* link) {
                        visit_channel(
                            channel, [&](auto& publisher) { publisher.handle_leader_loss(link != nullptr); });
                      }}),
        overload_(runtime, directory, links_, [this] { return list_channels(); }),
        context_{runtime, directory, leaders_, overload_, options_},
        listener_(runtime.listen_for_clients(
            options_.client_listen_address,
            [this](auto connection) { accept_connection(std::move(connection)); })),
        client_address_(options_.node.get_advertised_address(listener_->get_address())),
        tick_timer_(runtime, tick_interval, [this] { handle_tick(); }) {
    const NodeOptions& node = options_.node;
    directory.start({.id = directory.get_self_id(),
                     .role = Role::ingest,
                     .name = node.name,
                     .zone = node.zone,
                     .peer_address = node.get_advertised_address(links_.listen(node.listen_address)),
                     .client_address = node.get_public_address(client_address_),
                     .max_item_count = options_.max_connection_count,
                     .http_address = options_.whip_address},
                    {.on_node_change = [this](NodeId id) { handle_node_change(id); },
                     .on_channel_change = [this](ChannelId id) { handle_channel_change(id); },
                     .get_load = [this] { return measure_load(); },
                     .on_publisher_move = [this](ChannelId id,
                                                 const std::string& address) { move_publisher(id, address); },
                     .measure_activity = [this] { return measure_activity(); }});
    runtime.set_overrun_handler([this] {
      overload_.announce_overrun(true);
      for (const auto& [id, publisher] : publishers_) publisher->send_heartbeat();
    });
  }
  ~Impl() { context_.runtime.set_overrun_handler(nullptr); }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  void start_drain(std::function<void()> on_drained) {
    context_.directory.announce_drain();
    drain_publishers();
    drain_timer_ = context_.runtime.create_timer(std::move(on_drained));
    // The redirects and the drain announcement must leave before the process exits.
    drain_timer_->start_at(context_.runtime.now() + get_switch_timeout(options_.links) +
                           4 * options_.links.heartbeat_interval);
  }

  const std::string& get_client_address() const { return client_address_; }
  RefusalCounter& get_refusals() { return context_.refusals; }

  StatusDocument get_status(const StatusRequest& request) const {
    const IngestCounters& counters = context_.counters;
    const NodeId id = context_.directory.get_self_id();
    return {
        .name = options_.node.name,
        .role = Role::ingest,
        .node_id = id,
        .is_ready = context_.directory.find_node(id) != nullptr && !is_draining(),
        .item_count = count_publishers(),
        .counters = {{"connection_count", counters.connection_count},
                     {"unit_count", counters.unit_count},
                     {"payload_byte_count", counters.payload_byte_count},
                     {"duplicate_unit_count", counters.duplicate_unit_count},
                     {"stream_open_count", counters.stream_open_count},
                     {"error_count", counters.error_count},
                     {"switch_advice_count", counters.switch_advice_count},
                     {"redirect_count", counters.redirect_count},
                     {"replay_count", counters.replay_count},
                     {"suspension_count", counters.suspension_count}},
        .gauges = {{"open_connection_count", publishers_.size()},
                   {"retained_byte_count", context_.histories.count_payload_bytes()},
                   {"utilization", context_.runtime.get_utilization()}},
        .details = {{"client_address", options_.node.get_public_address(client_address_)},
                    {"encoder_problem",
                     options_.describe_encoder ? options_.describe_encoder(request.channel).problem : ""}}};
  }

 private:
  void accept_connection(std::unique_ptr<Connection> connection) {
    const ConnectionId id{++context_.counters.connection_count};
    auto publisher = std::make_unique<PublisherConnection>(context_, id, std::move(connection));
    if (is_draining()) return publisher->redirect_publisher("this ingest is draining");
    if (publishers_.size() >= options_.max_connection_count) {
      return publisher->redirect_publisher(
          fmt::format("this ingest is at max_connection_count={}", options_.max_connection_count));
    }
    publishers_.emplace(id, std::move(publisher));
  }

  /// The directory's state may be that of an earlier process.
  bool is_draining() const { return drain_timer_ != nullptr; }

  void drain_publishers() {
    for (const auto& [id, publisher] : publishers_) publisher->start_drain();
  }

  /// The gateway publishes as a backup. Its encoders are connected to this process, so a switch gains
  /// nothing.
  void advise_group(uint64_t group) {
    for (const auto& [id, publisher] : publishers_) {
      if (to_integer(id) % SwitchSchedule::group_count == group && !publisher->is_backup())
        publisher->advise_switch();
    }
  }

  const NodeEntry* find_relocation_target(const ChannelEntry& channel, const NodeEntry& leader) {
    if (leader.zone == options_.node.zone) return nullptr;
    bool has_publisher = false;
    visit_channel(channel.id, [&](const auto& publisher) { has_publisher |= !publisher.is_backup(); });
    if (!has_publisher) return nullptr;
    return context_.directory.find_node(
        context_.get_layout().choose_neighbor(leader, Role::ingest, channel.id));
  }

  void relocate_publisher(ChannelId channel, const NodeEntry& ingest) {
    visit_channel(channel, [&](auto& publisher) {
      if (!publisher.is_backup()) publisher.advise_switch(ingest.client_address);
    });
  }

  void handle_node_change(NodeId id) {
    context_.layout.reset();
    leaders_.handle_node_change(id);
    switch_schedule_.handle_node_change();
  }

  void handle_channel_change(ChannelId id) {
    leaders_.handle_channel_change(id);
    visit_channel(id, [](auto& publisher) { publisher.handle_channel_change(); });
    if (context_.directory.find_channel(id) == nullptr) context_.rates_by_channel.erase(id);
  }

  void handle_link_frame(Link& link, const Frame& frame) {
    if (!link.is_dialed()) {
      if (frame.type == SubmitCue::type) submit_cue(link, decode<SubmitCue>(frame.body));
      return;
    }
    if (frame.type == PayloadRequest::type)
      return context_.histories.handle_message(link, decode<PayloadRequest>(frame.body));
    const bool is_handled =
        dispatch_frame<InputProgress, InputOccupied, ReplayRequest, ReplayFinished, LogBehind, CloseStream,
                       InputCueOutcome>(frame, [&]<class Message>(const Message& message) {
          if constexpr (std::is_same_v<Message, ReplayRequest>) {
            ++context_.counters.replay_count;
            if (!message.is_for_publisher) context_.histories.handle_message(link, message);
          } else if constexpr (std::is_same_v<Message, LogBehind>) {
            if (message.stream.serial == 0) context_.histories.handle_log_behind(message.stream.channel);
          }
          const auto found = publishers_.find(ChannelAttachment::get_stream_owner(message.stream));
          if (found != publishers_.end()) found->second->handle_leader_message(message);
        });
    if (is_handled) return;
    dispatch_frame<MergerLag, MergerCutoff>(frame, [&](const auto& message) {
      if (overload_.handle_message(link.get_peer(), message))
        announcement_timer_->start_at(context_.runtime.now());
    });
    dispatch_frame<MergerChannels>(frame, [&](MergerChannels message) {
      overload_.handle_message(link.get_peer(), std::move(message));
    });
    leaders_.handle_frame(link, frame);
  }

  void submit_cue(Link& link, const SubmitCue& request) {
    if (!link.get_permissions().allows_operator_commands())
      return link.send(AdminReply{AdminOutcome::invalid_request, "a cue needs the operator's credentials"});
    CueForwarder* forwarder = nullptr;
    if (const ChannelEntry* entry = context_.directory.find_channel_by_name(request.channel)) {
      visit_channel(entry->id, [&](auto& publisher) {
        if (CueForwarder* found = publisher.find_cue_forwarder()) forwarder = found;
      });
    }
    if (forwarder == nullptr)
      return link.send(AdminReply{AdminOutcome::unavailable, "no publisher is connected"});
    forwarder->submit_cue(request, [this, id = link.get_id()](const AdminReply& reply) {
      if (Link* sender = links_.find(id)) sender->send(reply);
    });
  }

  void update_overload_control() {
    const Instant now = context_.runtime.now();
    const Duration interval = now - std::exchange(overload_update_time_, now);
    const Duration iteration_time =
        context_.runtime.is_overrunning() ? interval - OverloadControl::update_interval : 0us;
    overload_.detect_own_pause();
    for (const auto& [id, publisher] : publishers_) publisher->report_lateness(iteration_time);
    overload_.update_cutoffs();
    apply_overload_control();
    end_expired_channels();
  }

  /// An end costs the mergers time, so only the lowest tenth ends at once. The highest may then still resume.
  void end_expired_channels() {
    std::multimap<ChannelRank, PublisherConnection*, std::greater<>> expired;
    for (const auto& [id, publisher] : publishers_) {
      if (const auto rank = publisher->find_expired_rank()) expired.emplace(*rank, publisher.get());
    }
    for (const auto& [rank, publisher] : expired | std::views::take(expired.size() / 10 + 1))
      publisher->end_suspended_stream();
  }

  void apply_overload_control() {
    for (const auto& [id, publisher] : publishers_) publisher->apply_overload_control();
  }

  std::vector<ChannelId> list_channels() const {
    std::vector<ChannelId> channels;
    channels.reserve(context_.connections_by_channel.size());
    for (const auto& [channel, id] : context_.connections_by_channel) channels.push_back(channel);
    return channels;
  }

  void handle_link_up(Link& link) {
    if (!link.is_dialed()) return;
    clock_announcer_.handle_link_up(link);
    overload_.handle_link_up(link.get_peer());
    leaders_.handle_link_up(link);
  }

  void handle_link_down(Link& link, LinkLoss loss) {
    if (!link.is_dialed()) return;
    overload_.handle_link_down(link.get_peer(), loss);
    leaders_.handle_link_down(link, loss);
  }

  template <class Visitor>
  void visit_channel(ChannelId channel, Visitor visit) {
    const auto& index = context_.connections_by_channel;
    for (auto item = index.lower_bound({channel, {}}); item != index.end() && item->first == channel;
         ++item) {
      visit(*publishers_.at(item->second));
    }
  }

  void handle_tick() {
    for (const auto& [id, publisher] : publishers_) publisher->handle_tick();
    absl::erase_if(publishers_, [](const auto& item) { return item.second->is_closed(); });
    context_.histories.handle_tick();
    clock_announcer_.handle_tick();
  }

  uint32_t count_publishers() const { return context_.connections_by_channel.size(); }

  NodeLoad measure_load() {
    NodeLoad load{.item_count = count_publishers(),
                  .pressure = context_.runtime.get_utilization(),
                  .queueing_delay = context_.runtime.get_lag(),
                  .is_starved = context_.runtime.is_starved()};
    for (const auto& [channel, id] : context_.connections_by_channel) {
      if (publishers_.at(id)->is_limited_by_ingest()) load.delayed_channels.push_back({channel});
    }
    load.has_cutoff = overload_.get_cutoff(context_.directory.get_self_id()) != no_cutoff;
    load.late_echo_share = links_.compute_late_echo_share();
    load.network_delay = links_.get_network_delay();
    return load;
  }

  ReportActivity measure_activity() {
    ReportActivity report{.refusals = context_.refusals.take_refusals()};
    for (const auto& [id, publisher] : publishers_) {
      if (auto activity = publisher->describe_activity()) report.publishers.push_back(std::move(*activity));
    }
    return report;
  }

  void move_publisher(ChannelId channel, const std::string& address) {
    const auto item = context_.connections_by_channel.lower_bound({channel, {}});
    if (item != context_.connections_by_channel.end() && item->first == channel)
      publishers_.at(item->second)->redirect_publisher("this ingest is overloaded", address);
  }

  IngestOptions options_;
  LinkPool links_;
  LeaderTracker leaders_;
  OverloadControl overload_;
  IngestContext context_;
  ClockAnnouncer clock_announcer_{context_.runtime, links_, context_.clocks};
  absl::btree_map<ConnectionId, std::unique_ptr<PublisherConnection>> publishers_;
  std::unique_ptr<Listener> listener_;
  std::string client_address_;
  PeriodicTimer tick_timer_;
  Instant overload_update_time_ = context_.runtime.now();
  PeriodicTimer overload_timer_{context_.runtime, OverloadControl::update_interval,
                                [this] { update_overload_control(); }};
  std::unique_ptr<Timer> announcement_timer_ =
      context_.runtime.create_timer([this] { apply_overload_control(); });
  std::unique_ptr<Timer> drain_timer_;
  SwitchSchedule switch_schedule_{context_.runtime, context_.directory,
                                  [this](uint64_t group) { advise_group(group); }};
  RelocationSchedule relocation_schedule_{
      context_.runtime,
      context_.directory,
      links_,
      {.find_target = std::bind_front(&Impl::find_relocation_target, this),
       .on_due = std::bind_front(&Impl::relocate_publisher, this)}};
};

Ingest::Ingest(Runtime& runtime, Directory& directory, IngestOptions options)
    : impl_(std::make_unique<Impl>(runtime, directory, std::move(options))) {}
Ingest::~Ingest() = default;

void Ingest::start_drain(std::function<void()> on_drained) { impl_->start_drain(std::move(on_drained)); }

StatusDocument Ingest::get_status() const { return impl_->get_status({}); }
const std::string& Ingest::get_client_address() const { return impl_->get_client_address(); }

void Ingest::record_refusal(const std::string& channel, RefusalCause cause) {
  impl_->get_refusals().add_refusal(channel, cause);
}

}  // namespace tracksplit
