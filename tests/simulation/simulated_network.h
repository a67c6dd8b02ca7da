#pragma once

#include <map>
#include <set>

#include "base/net/frame_splitter.h"
#include "simulation/shared_bandwidth.h"
#include "simulation/simulated_runtime.h"

namespace tracksplit {

struct NetworkOptions {
  /// One-way delay of each write. A connection keeps its order; different connections reorder.
  Duration min_delay = 50us;
  Duration max_delay = 300us;
  /// The share of writes that take up to `max_spike_delay` longer, as after a lost packet.
  double spike_probability = 0;
  Duration max_spike_delay = 200ms;
  /// The share of writes that arrive in two parts.
  double split_probability = 0.02;
  /// Bytes in flight or unread per direction. Further output stays in the connection's queue.
  size_t window_size = 1024 * 1024;
  /// What each host can send, and what it can receive, in equal shares for its connections; zero is
  /// unlimited. SimulatedRuntime::set_interface_limits gives a host one queue for all connections instead.
  uint64_t bytes_per_second = 0;
};

/// TCP between simulated hosts. A partition delays data without losing it, as retransmission does.
class SimulatedNetwork {
 public:
  /// Sees each frame when its receiver reads it.
  using FrameObserver = std::function<void(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                                           const Frame& frame)>;

  SimulatedNetwork(Simulation& simulation, NetworkOptions options);
  ~SimulatedNetwork();

  NetworkOptions& get_options() { return options_; }
  /// Add the first one before any data is read.
  void add_frame_observer(FrameObserver observer) { frame_observers_.push_back(std::move(observer)); }
  /// A hash of the time and content of everything read so far; equal in equal runs.
  uint64_t get_trace_hash() const { return trace_hash_; }

  /// Holds back what `sender` sends to `receiver`, and new connections in both directions. Blocks are
  /// counted.
  void block(const SimulatedRuntime& sender, const SimulatedRuntime& receiver);
  void unblock(const SimulatedRuntime& sender, const SimulatedRuntime& receiver);
  /// Like a firewall rule for the ports of `server`: it holds back the connections that `client` has dialed,
  /// and not those in the other direction.
  void block_dials(const SimulatedRuntime& client, const SimulatedRuntime& server) {
    dial_blocks_.emplace(&client, &server);
  }
  /// The same, but the firewall resets those connections.
  void refuse_dials(const SimulatedRuntime& client, const SimulatedRuntime& server);
  /// Blocks both directions.
  void partition(const SimulatedRuntime& first, const SimulatedRuntime& second);
  /// Blocks both directions between `host` and every other existing host.
  void isolate_host(const SimulatedRuntime& host);
  /// Whether a block holds back anything that `host` sends or receives.
  bool has_block(const SimulatedRuntime& host) const {
    const auto involves_host = [&](const HostPair& pair) {
      return pair.first == &host || pair.second == &host;
    };
    return std::ranges::any_of(blocks_, involves_host) || std::ranges::any_of(dial_blocks_, involves_host) ||
           std::ranges::any_of(dial_refusals_, involves_host);
  }
  /// Removes all blocks.
  void heal_partitions();
  /// Resets the connections between `host` and `peer`, or all of `host` if `peer` is null. Data in flight is
  /// partly lost.
  void reset_connections(const SimulatedRuntime& host, const SimulatedRuntime* peer = nullptr);

 private:
  friend Simulation;
  friend SimulatedRuntime;
  class SimulatedConnection;
  class SimulatedListener;
  struct Segment;
  struct Socket;
  /// The two sockets of a connection have ids that differ in the lowest bit.
  using SocketId = uint64_t;
  using HostPair = std::pair<const SimulatedRuntime*, const SimulatedRuntime*>;

  void add_host(SimulatedRuntime& host) { hosts_[host.get_name()] = &host; }
  std::unique_ptr<Connection> connect(SimulatedRuntime& host, const std::string& address);
  std::unique_ptr<Listener> listen(SimulatedRuntime& host, std::string address,
                                   Runtime::AcceptHandler on_accept);
  void abort_connections(const SimulatedRuntime& host);
  void retry_blocked_streams();

  Socket* find_socket(SocketId id);
  std::vector<SocketId> list_sockets(const SimulatedRuntime& host) const;
  bool is_blocked(const Socket& receiver) const;
  void send_data(Socket& receiver, const Bytes& data);
  void send_segment(Socket& receiver, Segment segment);
  /// Starts the segment's propagation, after which it is readable.
  void propagate_segment(Socket& receiver, Segment segment);
  /// Moves unsent segments into the interfaces' queues, as far as the congestion window allows.
  void transmit_segments(Socket& receiver);
  void pass_interface(InterfaceQueue& queue, const SimulatedRuntime& host, const Socket& receiver,
                      size_t size, std::function<void(Socket&)> on_passed);
  Duration compute_transmission_delay(const Socket& receiver, size_t size);
  void send_reset(Socket& receiver);
  void close_socket(Socket& socket);
  void receive_segments(SocketId id);
  void request_read(Socket& socket);
  void read_socket(SocketId id);
  /// Returns true once the handshake has ended.
  bool advance_handshake(Socket& socket);
  void accept_socket(Socket& socket);
  void observe_data(Socket& receiver, const Bytes& data);

  Simulation& simulation_;
  NetworkOptions options_;
  std::vector<FrameObserver> frame_observers_;
  uint64_t trace_hash_ = 0;

  std::map<std::string, SimulatedRuntime*> hosts_;
  /// The host that last listened on each address.
  std::map<std::string, SimulatedRuntime*> hosts_by_address_;
  std::map<std::string, SimulatedListener*> listeners_;
  uint32_t next_port_ = 32768;
  /// By id; null once both sockets of the connection are closed.
  std::vector<std::unique_ptr<Socket>> sockets_;
  /// Nothing may depend on the order of these, which is that of their addresses.
  std::multiset<HostPair> blocks_;
  std::set<HostPair> dial_blocks_;
  std::set<HostPair> dial_refusals_;
  std::map<const SimulatedRuntime*, SharedBandwidth> uplinks_;
  std::map<const SimulatedRuntime*, SharedBandwidth> downlinks_;
  std::map<const SimulatedRuntime*, InterfaceQueue> send_queues_;
  std::map<const SimulatedRuntime*, InterfaceQueue> receive_queues_;
  std::set<SocketId> blocked_receivers_;
};

}  // namespace tracksplit
