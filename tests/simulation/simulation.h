#pragma once

// A deterministic world for code that is written against Runtime:
//
//   Simulation simulation(seed);
//   SimulatedRuntime& server = simulation.add_host("server");
//   auto listener = server.listen("server:7000", on_accept);
//   auto connection = simulation.add_host("client").connect("server:7000");
//   simulation.run_for(1s);
//
// Declare the Simulation before everything that uses its hosts.

#include <queue>

#include "simulation/random.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_runtime.h"

namespace tracksplit {

class Simulation {
 public:
  explicit Simulation(uint64_t seed = 1, NetworkOptions network_options = {});
  ~Simulation();

  SimulatedRuntime& add_host(const std::string& name, HostOptions options = {});
  SimulatedNetwork& get_network() { return network_; }
  Random& get_random() { return random_; }
  /// The true time since the start, which no host can read.
  Duration get_time() const { return time_; }
  /// The host whose callback is running, or null.
  const SimulatedRuntime* get_running_host() const { return running_host_; }

  /// Runs `action` after `delay`, on no host.
  void schedule(Duration delay, std::function<void()> action);
  void run_for(Duration duration);
  /// Evaluates `condition` after every event. Returns false if `timeout` passes first.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

 private:
  friend SimulatedRuntime;
  struct Event {
    Duration time;
    uint64_t order = 0;
    /// Into actions_, which keeps the heap's elements small.
    size_t action_index = 0;

    auto operator<=>(const Event&) const = default;
  };

  bool run_next_event(Duration end_time);

  Random random_;
  Duration time_{};
  uint64_t event_count_ = 0;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedRuntime>> hosts_;
  const SimulatedRuntime* running_host_ = nullptr;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<std::function<void()>> actions_;
  std::vector<size_t> free_action_indexes_;
};

}  // namespace tracksplit
