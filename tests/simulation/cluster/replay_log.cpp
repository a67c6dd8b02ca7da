#include "simulation/cluster/replay_log.h"

#include <fmt/ranges.h>
#include <spdlog/pattern_formatter.h>

#include <boost/core/demangle.hpp>

#include "adapters/links/status_query.h"
#include "protocol/peer/control_messages.h"
#include "protocol/peer/lease_messages.h"
#include "protocol/peer/replay_messages.h"
#include "protocol/peer/replication_messages.h"
#include "protocol/peer/stream_messages.h"
#include "simulation/cluster/traffic_log.h"

namespace tracksplit {
namespace {

class SimulationFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit SimulationFlag(const Simulation* simulation) : simulation_(simulation) {}

  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& destination) override {
    const SimulatedRuntime* host = simulation_->get_running_host();
    fmt::format_to(std::back_inserter(destination), "{:10.6f} {:<12}",
                   std::chrono::duration<double>(simulation_->get_time()).count(),
                   host == nullptr ? "-" : host->get_name());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<SimulationFlag>(simulation_);
  }

 private:
  const Simulation* simulation_;
};

template <class Value>
std::string get_type_name(const Value&) {
  std::string name = boost::core::demangle(typeid(Value).name());
  name = name.substr(0, name.find('<'));
  return name.substr(name.rfind(':') + 1);
}

/// Prints any message as nested tuples of its fields, in declaration order.
template <class Value>
std::string describe_value(const Value& value) {
  if constexpr (std::is_same_v<Value, NodeId>) {
    return fmt::format("{:x}", to_integer(value));
  } else if constexpr (std::is_enum_v<Value>) {
    return fmt::format("{}", to_integer(value));
  } else if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
    return fmt::format("{}", value);
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return fmt::format("{}us", value.count());
  } else if constexpr (std::is_same_v<Value, SourceTime>) {
    return describe_value(value.time_since_epoch());
  } else if constexpr (std::is_same_v<Value, Bytes>) {
    return fmt::format("{}B", value.size());
  } else if constexpr (std::is_same_v<Value, EncodedEntries>) {
    return describe_value(decode_entries(value));
  } else if constexpr (std::is_same_v<Value, ChannelConfig>) {
    return "config";
  } else if constexpr (codec_detail::Optional<Value>) {
    return value ? describe_value(*value) : "none";
  } else if constexpr (codec_detail::Variant<Value>) {
    return std::visit(
        [](const auto& alternative) { return get_type_name(alternative) + describe_value(alternative); },
        value);
  } else {
    std::vector<std::string> parts;
    const auto add_part = [&](const auto& part) { parts.push_back(describe_value(part)); };
    if constexpr (codec_detail::Sequence<Value>) {
      std::ranges::for_each(value, add_part);
      return fmt::format("[{}]", fmt::join(parts, " "));
    } else {
      boost::pfr::for_each_field(value, add_part);
      return fmt::format("({})", fmt::join(parts, " "));
    }
  }
}

void log_frame(const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
  if (frame.type == Heartbeat::type || frame.type == IdleHeartbeat::type) return;
  const bool is_known = dispatch_frame<
      Error, PublishRequest, PublishAccepted, PublishAck, WatchRequest, WatchAccepted, Hello, RegisterNode,
      RedirectNode, DirectoryUpdate, OpenChannel, OpenChannelReply, ReportChannel, WatchLeader, LeaderNotice,
      CloseStream, OpenInput, InputUnit, InputProgress, SwitchServer, ReplayOffer, ReplayRequest, ReplayEnd,
      ReplayFinished, LogBehind, Subscribe, SubscribeAccepted, VideoPart, AudioPart, OutputEnded, OfferLease,
      ResumeLease, DetachLease, ReserveLease, LeaseAccepted, LeaseRefused, ReleaseLease, Work, WorkResult,
      Append, AppendReply, VoteRequest, VoteReply, TakeLeadership, RecoveryQuery, RecoveryAnswer,
      RecoveryFetch, RecoveryEntries, Seal, SealAnswer>(frame, [&](const auto& message) {
    spdlog::debug("from {}: {}{}", sender.get_name(), get_type_name(message), describe_value(message));
  });
  if (!is_known) spdlog::debug("from {}: type={} size={}", sender.get_name(), frame.type, frame.body.size());
}

void log_entry(NodeId, ChannelId channel, LogIndex index, const LogEntry& entry) {
  if (std::holds_alternative<UnitRecord>(entry.record) ||
      std::holds_alternative<DecisionRecord>(entry.record))
    return;
  spdlog::debug("synced: channel={} term={} index={} {}", to_integer(channel), entry.term, index,
                describe_value(entry.record));
}

}  // namespace

ReplayLog::ReplayLog(Simulation& simulation, SimulatedCluster& cluster, bool logs_frames) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<SimulationFlag>('*', &simulation).set_pattern("%* %L %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::debug);
  cluster.add_entry_observer(log_entry);
  simulation.get_network().add_frame_observer(TrafficLog(simulation, cluster));
  if (logs_frames) simulation.get_network().add_frame_observer(log_frame);
}

ReplayLog::~ReplayLog() { spdlog::set_pattern("%v"); }

void log_node_statuses(ClusterRun& run) {
  SimulatedRuntime& host = run.get_simulation().add_host("status");
  std::vector<std::unique_ptr<StatusQuery>> queries;
  for (const SimulatedNode& node : run.get_cluster().get_nodes()) {
    queries.push_back(
        query_status(host, node.get_peer_address(), {"*"}, 500ms, [&node](const StatusResult& result) {
          spdlog::info("{}: {}", node.host.get_name(), result.json.value_or(result.error));
        }));
  }
  run.get_simulation().run_for(600ms);
}

}  // namespace tracksplit
