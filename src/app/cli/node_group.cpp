#include "app/cli/node_group.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "base/core/host_port.h"
#include "base/net/event_loop.h"

namespace tracksplit {
namespace {

constexpr uint32_t max_loop_count = 64;
/// The ports of one node are often consecutive.
constexpr uint32_t port_step = 100;

std::filesystem::path get_loop_directory(const NodeFlags& flags, uint32_t loop_index) {
  return std::filesystem::path(flags.data_directory) / fmt::format("loop-{}", loop_index);
}

std::string get_loop_name(const NodeFlags& flags, uint32_t loop_index) {
  return fmt::format("{}.{}", flags.node.name, loop_index);
}

/// Loop 0 is the node that the flags describe, so a process can gain loops at any restart.
NodeFlags derive_flags(NodeFlags flags, uint32_t loop_index) {
  if (loop_index == 0) return flags;
  flags.data_directory = get_loop_directory(flags, loop_index);
  flags.node.name = get_loop_name(flags, loop_index);
  if (const std::string error = validate_identifier(flags.node.name); !error.empty())
    throw std::runtime_error(fmt::format("--loops needs the node name {:?}: {}", flags.node.name, error));
  flags.node.listen_address = offset_address(flags.node.listen_address, loop_index);
  flags.metrics_listen_address = offset_address(flags.metrics_listen_address, loop_index);
  for (auto& [flag, address] : flags.listen_addresses) address = offset_address(address, loop_index);
  return flags;
}

void require_no_unused_data(const NodeFlags& flags, uint32_t loop_count) {
  for (uint32_t index = loop_count; index < max_loop_count; ++index) {
    const std::filesystem::path directory = get_loop_directory(flags, index);
    if (std::error_code ignored; !std::filesystem::exists(directory, ignored)) continue;
    throw std::runtime_error(
        fmt::format("--loops {} would not run node {}: use --loops {}, or delete {} if that node has drained",
                    loop_count, get_loop_name(flags, index), index + 1, directory.string()));
  }
}

}  // namespace

void add_loop_count_flag(CLI::App& command, uint32_t& loop_count) {
  command
      .add_option(
          "--loops", loop_count,
          fmt::format(
              "Nodes in this process, each on one core; node N is NAME.N, with ports higher by {} * N",
              port_step))
      ->check(CLI::Range(1U, max_loop_count))
      ->capture_default_str();
}

std::string offset_address(const std::string& address, uint32_t loop_index) {
  if (address.empty() || loop_index == 0) return address;
  const HostPort first = split_address(address);
  const uint32_t port = first.port == 0 ? 0 : first.port + port_step * loop_index;
  if (port > UINT16_MAX)
    throw std::runtime_error(
        fmt::format("loop {} of address {} would need port {}", loop_index, address, port));
  return format_host_port({first.host, static_cast<uint16_t>(port)});
}

void NodeGroup::run_nodes(const NodeFlags& flags, uint32_t loop_count, const NodeMain& run_node) {
  require_no_unused_data(flags, loop_count);
  if (loop_count == 1) return run_node(flags, 0);

  NodeGroup group;
  configure_node_logging(flags);
  std::vector<NodeFlags> node_flags;
  for (uint32_t index = 0; index < loop_count; ++index)
    node_flags.emplace_back(derive_flags(flags, index)).group = &group;
  // A signal that arrives during the start waits in this loop.
  EventLoop signal_loop({.max_wait_time = 10s});
  for (const int signal_number : {SIGINT, SIGTERM})
    signal_loop.on_signal(signal_number, [&group, signal_number] { group.forward_signal(signal_number); });

  size_t finished_count = 0;
  std::vector<std::jthread> threads;
  std::unique_lock lock(group.mutex_);
  for (uint32_t index = 0; index < loop_count && group.first_error_ == nullptr; ++index) {
    threads.emplace_back([&, index] {
      group.run_thread(node_flags[index], index, run_node);
      signal_loop.post([&] {
        if (++finished_count == threads.size()) signal_loop.stop();
      });
    });
    group.start_condition_.wait(lock, [&] { return group.started_count_ > index; });
  }
  const bool has_failed = group.first_error_ != nullptr;
  lock.unlock();
  if (has_failed) group.forward_signal(SIGINT);
  signal_loop.run();
  threads.clear();
  if (group.first_error_ != nullptr) std::rethrow_exception(group.first_error_);
}

void NodeGroup::run_thread(const NodeFlags& flags, uint32_t loop_index, const NodeMain& run_node) {
  try {
    run_node(flags, loop_index);
  } catch (const std::exception& error) {
    spdlog::error("node has stopped: name={} error={:?}", flags.node.name, std::string_view(error.what()));
    const std::lock_guard lock(mutex_);
    if (first_error_ == nullptr) first_error_ = std::current_exception();
    if (loop_index == started_count_) ++started_count_;
    start_condition_.notify_one();
  }
}

void NodeGroup::run_loop(EventLoop& loop, const std::function<void(int)>& on_signal) {
  {
    const std::lock_guard lock(mutex_);
    signal_handlers_[&loop] = on_signal;
    ++started_count_;
    start_condition_.notify_one();
  }
  const absl::Cleanup remove_handler = [this, &loop] {
    const std::lock_guard lock(mutex_);
    signal_handlers_.erase(&loop);
  };
  loop.run();
}

void NodeGroup::forward_signal(int signal_number) {
  const std::lock_guard lock(mutex_);
  for (const auto& [loop, handler] : signal_handlers_) loop->post(std::bind_front(handler, signal_number));
}

}  // namespace tracksplit
