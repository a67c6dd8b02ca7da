#include "simulation/simulation.h"

namespace tracksplit {

Simulation::Simulation(uint64_t seed, NetworkOptions network_options)
    : random_(Random(seed).generate()), network_(*this, network_options) {}

Simulation::~Simulation() {
  // Pending tasks and actions may own connections and timers, which need their hosts and the event queue.
  for (const auto& host : hosts_) host->crash();
  for (size_t index = 0; index < actions_.size(); ++index) std::exchange(actions_[index], nullptr);
}

SimulatedRuntime& Simulation::add_host(const std::string& name, HostOptions options) {
  hosts_.push_back(std::make_unique<SimulatedRuntime>(*this, name, options));
  network_.add_host(*hosts_.back());
  return *hosts_.back();
}

void Simulation::schedule(Duration delay, std::function<void()> action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[index] = std::move(action);
  events_.push({time_ + std::max(delay, 0us), ++event_count_, index});
}

void Simulation::run_for(Duration duration) {
  const Duration end_time = time_ + duration;
  while (run_next_event(end_time)) {
  }
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration end_time = time_ + timeout;
  while (!condition()) {
    if (!run_next_event(end_time)) return condition();
  }
  return true;
}

bool Simulation::run_next_event(Duration end_time) {
  if (events_.empty() || events_.top().time > end_time) {
    time_ = end_time;
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  time_ = event.time;
  const auto action = std::exchange(actions_[event.action_index], nullptr);
  free_action_indexes_.push_back(event.action_index);
  action();
  return true;
}

}  // namespace tracksplit
