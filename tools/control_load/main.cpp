// Thousands of nodes without media, against real coordinators. measure.py drives it; see README.md.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <list>
#include <mutex>
#include <random>

#include "base/net/loop_thread.h"
#include "base/security/credentials.h"
#include "control_load/load_node.h"

namespace tracksplit {
namespace {

struct Arguments {
  std::vector<std::string> coordinator_addresses;
  std::string credentials_directory;
  size_t node_count = 2000;
  size_t edges_per_channel = 5;
  size_t thread_count = 4;
};

/// The roles of every 100 nodes, as on a fleet.
Role get_role(size_t node_index) {
  // Consecutive indexes have different roles.
  const size_t percentile = node_index * 37 % 100;
  if (percentile < 10) return Role::ingest;
  if (percentile < 51) return Role::merger;
  if (percentile < 61) return Role::video_processor;
  return percentile < 82 ? Role::audio_processor : Role::edge;
}

/// Prints one line with the time of CLOCK_MONOTONIC for each event. Thread-safe.
class EventPrinter {
 public:
  /// Adds `amount` to the counter `name`, and prints its value.
  void add_count(const std::string& name, int64_t amount) {
    const std::lock_guard lock(mutex_);
    const std::chrono::duration<double> time = std::chrono::steady_clock::now().time_since_epoch();
    fmt::print("{:.4f} {} {}\n", time.count(), counts_[name] += amount, name);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, int64_t> counts_;
};

/// The nodes of one thread. Its methods run on that thread.
class NodeGroup {
 public:
  NodeGroup(const Arguments& arguments, EventPrinter& printer)
      : arguments_(arguments),
        printer_(printer),
        loop_({.batch_interval = 1ms,
               .tls = std::make_shared<TlsContext>(
                   TlsUsage::peer, Credentials(arguments.credentials_directory).get_tls_files())}) {}

  EventLoop& get_loop() { return loop_; }

  /// A node that has this index already is replaced by one with an empty disk, which gets its watches.
  void start_node(size_t index) {
    Slot& slot = slots_[index];
    slot.node.reset();
    const Role role = get_role(index);
    slot.node = std::make_unique<LoadNode>(
        loop_,
        NodeEntry{.id = NodeId{loop_.generate_random() | 1},
                  .role = role,
                  .name = fmt::format("node-{}", index),
                  .zone = fmt::format("zone-{}", index % 3),
                  .client_address = role == Role::ingest || role == Role::edge ? "192.0.2.1:7000" : "",
                  .capacity_microcores = 64'000'000,
                  .machine = fmt::format("machine-{}", index),
                  .boot_id = loop_.generate_random() | 1},
        arguments_.coordinator_addresses,
        LoadNode::Handlers{
            .on_start = [this] { printer_.add_count("started", 1); },
            .on_refusal = [this](const Error& error) { printer_.add_count("refused: " + error.message, 1); },
            .on_block = [this](const std::string& name) { printer_.add_count("blocked " + name, 1); }});
    for (const std::string& name : slot.channel_names) slot.node->watch_channel(name);
  }

  void add_channel(size_t index, const std::string& name) {
    Slot& slot = slots_.at(index);
    slot.channel_names.push_back(name);
    get_role(index) == Role::ingest ? slot.node->start_channel(name) : slot.node->watch_channel(name);
  }

 private:
  struct Slot {
    std::unique_ptr<LoadNode> node;
    std::vector<std::string> channel_names;
  };

  void count_sessions() {
    const int64_t count = std::ranges::count_if(
        slots_, [](const auto& item) { return item.second.node->has_responsive_coordinator(); });
    if (count != session_count_) printer_.add_count("sessions", count - std::exchange(session_count_, count));
    std::fflush(stdout);
  }

  const Arguments& arguments_;
  EventPrinter& printer_;
  EventLoop loop_;
  std::map<size_t, Slot> slots_;
  int64_t session_count_ = 0;
  PeriodicTimer timer_{loop_, 10ms, [this] { count_sessions(); }};
  LoopThread thread_{loop_, "nodes"};
};

class LoadGenerator {
 public:
  explicit LoadGenerator(const Arguments& arguments) : arguments_(arguments) {
    while (groups_.size() < arguments.thread_count)
      groups_.push_back(std::make_unique<NodeGroup>(arguments, printer_));
    for (size_t index = 0; index < arguments.node_count; ++index) {
      indexes_[get_role(index)].push_back(index);
      start_node(index);
    }
    printer_.add_count("edges", std::ssize(indexes_[Role::edge]));
  }

  void start_node(size_t index) {
    NodeGroup& group = *groups_[index % groups_.size()];
    group.get_loop().post([&group, index] { group.start_node(index); });
  }

  void start_channels(size_t count) {
    for (const size_t end = channel_count_ + count; channel_count_ < end; ++channel_count_) {
      // One channel in 1,000 has viewers at every edge.
      const size_t edge_count = channel_count_ % 1000 == 0 ? SIZE_MAX : arguments_.edges_per_channel;
      std::vector<size_t> indexes;
      std::ranges::sample(indexes_[Role::ingest], std::back_inserter(indexes), 1, random_);
      std::ranges::sample(indexes_[Role::edge], std::back_inserter(indexes),
                          static_cast<ptrdiff_t>(std::min(edge_count, indexes_[Role::edge].size())), random_);
      for (const size_t index : indexes) {
        NodeGroup& group = *groups_[index % groups_.size()];
        group.get_loop().post([&group, index, name = fmt::format("channel-{}", channel_count_)] {
          group.add_channel(index, name);
        });
      }
    }
  }

 private:
  const Arguments& arguments_;
  EventPrinter printer_;
  std::vector<std::unique_ptr<NodeGroup>> groups_;
  std::map<Role, std::vector<size_t>> indexes_;
  size_t channel_count_ = 0;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace
}  // namespace tracksplit

int main(int argument_count, char** argument_values) {
  tracksplit::Arguments arguments;
  CLI::App app("Runs nodes without media. Reads the lines 'start CHANNEL_COUNT' and 'replace NODE_INDEX'.");
  app.option_defaults()->always_capture_default();
  app.add_option("--coordinators", arguments.coordinator_addresses, "HOST:PORT of each")
      ->delimiter(',')
      ->required();
  app.add_option("--credentials", arguments.credentials_directory, "The operator's directory")->required();
  app.add_option("--nodes", arguments.node_count, "Nodes of all roles")->check(CLI::Range(30, 5000));
  app.add_option("--edges-per-channel", arguments.edges_per_channel, "Edges that watch each name");
  app.add_option("--threads", arguments.thread_count, "Event loops")->check(CLI::Range(1, 64));
  CLI11_PARSE(app, argument_count, argument_values);
  spdlog::set_level(spdlog::level::off);
  tracksplit::LoadGenerator generator(arguments);
  std::string command;
  for (size_t number = 0; std::cin >> command >> number;) {
    if (command == "start") {
      generator.start_channels(number);
    } else if (command == "replace" && number < arguments.node_count) {
      generator.start_node(number);
    } else {
      fmt::print(stderr, "invalid line: {} {}\n", command, number);
      return 2;
    }
  }
}
