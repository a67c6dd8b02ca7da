#include "simulation/simulated_network.h"

#include <system_error>

#include "base/core/checksum.h"
#include "base/net/framed_connection.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

/// After a partition heals, each stream waits for its next retransmission.
constexpr Duration max_retransmission_delay = 50ms;
/// With limited bandwidth or CPU time, a large write arrives in parts, so that its receiver sees progress.
constexpr size_t max_segment_size = 32 * 1024;
/// A connection adds no transfer to the queues of limited interfaces while it has this many bytes in them.
constexpr size_t congestion_window_size = 64 * 1024;

}  // namespace

struct SimulatedNetwork::Segment {
  enum class Kind : uint8_t { open, data, end };

  Kind kind = Kind::data;
  Bytes data;
  const char* end_reason = nullptr;
  Duration arrival_time{};
};

struct SimulatedNetwork::Socket {
  SocketId id = 0;
  SimulatedRuntime* host = nullptr;
  Socket* peer = nullptr;
  /// The dialed address, on the accepting side.
  std::string address;
  SimulatedConnection* connection = nullptr;
  /// False on the accepting side until the open segment has arrived.
  bool is_established = false;
  bool is_closed = false;
  bool is_read_requested = false;
  /// No further segment is queued for this socket.
  bool is_input_ended = false;

  /// The first `arrived_count` are readable; the others are in flight.
  std::deque<Segment> input;
  size_t arrived_count = 0;
  /// Also counts the segments below, which come before `input` if an interface is limited.
  size_t input_size = 0;
  std::deque<Segment> unsent;
  std::deque<Segment> queued;
  size_t queued_size = 0;
  /// Changes when the queued segments are lost.
  uint32_t queue_version = 0;
  /// On the accepting side, in true time.
  std::optional<Duration> handshake_end_time;
  /// On the dialing side.
  ConnectionPhase phase = ConnectionPhase::open;
  Instant phase_start_time;
  FrameSplitter observer_splitter;
  bool is_observable = true;

  void enter_phase(ConnectionPhase new_phase) {
    if (std::exchange(phase, new_phase) != new_phase) phase_start_time = host->now();
  }
  void discard_queued_segments() {
    unsent.clear();
    queued.clear();
    queued_size = 0;
    ++queue_version;
  }
};

class SimulatedNetwork::SimulatedConnection final : public FramedConnection {
 public:
  SimulatedConnection(SimulatedNetwork& network, Socket& socket)
      : network_(network), socket_(&socket), last_receive_time_(socket.host->now()) {
    socket.connection = this;
  }
  ~SimulatedConnection() override { close_transport(); }

  void set_reading_paused(bool is_paused) override {
    if (std::exchange(is_paused_, is_paused) && !is_paused && socket_ != nullptr)
      network_.request_read(*socket_);
  }
  Instant get_last_receive_time() const override { return last_receive_time_; }
  ConnectionPhase get_phase() const override {
    return socket_ == nullptr ? ConnectionPhase::closed : socket_->phase;
  }
  Instant get_last_progress_time() const override {
    return socket_ == nullptr ? last_receive_time_ : std::max(last_receive_time_, socket_->phase_start_time);
  }

  /// The process is dead: nothing more is sent or delivered.
  void detach() { std::exchange(socket_, nullptr)->connection = nullptr; }

  void read_input() {
    if (!deliver_frames()) return;
    SimulatedRuntime& host = *socket_->host;
    host.charge_cpu_time(&CpuCosts::read);
    for (size_t read_size = 0; !is_paused_ && socket_->arrived_count > 0;) {
      if (read_size >= host.get_read_limit()) {
        host.report_unread_input();
        return network_.request_read(*socket_);
      }
      Segment segment = std::move(socket_->input.front());
      socket_->input.pop_front();
      --socket_->arrived_count;
      if (segment.kind == Segment::Kind::end) return close_and_notify(segment.end_reason);

      socket_->input_size -= segment.data.size();
      read_size += segment.data.size();
      charge_transfer(segment.data.size());
      SimulatedConnection* sender = socket_->peer->connection;
      if (sender != nullptr && !sender->output_.empty()) sender->schedule_flush();
      last_receive_time_ = socket_->host->now();
      network_.observe_data(*socket_, segment.data);
      splitter_.add_input(std::move(segment.data));
      if (!deliver_frames()) return;
    }
  }

 private:
  void schedule_flush() override {
    if (socket_ == nullptr) return output_.consume(output_.size());
    if (std::exchange(is_dirty_, true)) return;
    socket_->host->post_flush([network = &network_, id = socket_->id] {
      const Socket* socket = network->find_socket(id);
      if (socket != nullptr && socket->connection != nullptr) socket->connection->flush();
    });
  }

  void charge_transfer(size_t size) {
    socket_->host->charge_cpu_time(&CpuCosts::transferred_kibibyte, static_cast<double>(size) / 1024);
  }

  void flush() {
    is_dirty_ = false;
    Socket& receiver = *socket_->peer;
    const size_t window_size = network_.options_.window_size;
    const size_t size = std::min(output_.size(), window_size - std::min(window_size, receiver.input_size));
    if (size == 0) return;
    socket_->host->charge_cpu_time(&CpuCosts::write);
    charge_transfer(size);
    Bytes data = output_.take_all();
    output_.append_shared(data.slice(size, data.size() - size));
    network_.send_data(receiver, data.slice(0, size));
  }

  void close_transport() override {
    if (socket_ == nullptr) return;
    Socket& socket = *socket_;
    detach();
    if (!output_.empty()) network_.send_data(*socket.peer, output_.take_all());
    network_.send_segment(*socket.peer,
                          {.kind = Segment::Kind::end, .end_reason = "connection closed by the peer"});
    network_.close_socket(socket);
  }

  SimulatedNetwork& network_;
  Socket* socket_;
  Instant last_receive_time_;
  bool is_dirty_ = false;
};

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, std::string address, Runtime::AcceptHandler handler)
      : on_accept(std::make_shared<Runtime::AcceptHandler>(std::move(handler))),
        network_(network),
        address_(std::move(address)) {}
  ~SimulatedListener() override {
    const auto found = network_.listeners_.find(address_);
    if (found != network_.listeners_.end() && found->second == this) network_.listeners_.erase(found);
  }

  std::string get_address() const override { return address_; }

  /// Shared with the call in progress, which may destroy this listener.
  const std::shared_ptr<Runtime::AcceptHandler> on_accept;

 private:
  SimulatedNetwork& network_;
  const std::string address_;
};

SimulatedNetwork::SimulatedNetwork(Simulation& simulation, NetworkOptions options)
    : simulation_(simulation), options_(options) {}

SimulatedNetwork::~SimulatedNetwork() = default;

void SimulatedNetwork::block(const SimulatedRuntime& sender, const SimulatedRuntime& receiver) {
  blocks_.emplace(&sender, &receiver);
}

void SimulatedNetwork::unblock(const SimulatedRuntime& sender, const SimulatedRuntime& receiver) {
  blocks_.extract({&sender, &receiver});
  retry_blocked_streams();
}

void SimulatedNetwork::partition(const SimulatedRuntime& first, const SimulatedRuntime& second) {
  block(first, second);
  block(second, first);
}

void SimulatedNetwork::isolate_host(const SimulatedRuntime& host) {
  for (const auto& [name, other] : hosts_) {
    if (other != &host) partition(host, *other);
  }
}

void SimulatedNetwork::refuse_dials(const SimulatedRuntime& client, const SimulatedRuntime& server) {
  dial_refusals_.emplace(&client, &server);
  for (const SocketId id : list_sockets(server)) {
    Socket& socket = *sockets_[id];
    if (socket.address.empty() || socket.peer->host != &client || !socket.is_established) continue;
    send_reset(socket);
    send_reset(*socket.peer);
  }
}

void SimulatedNetwork::heal_partitions() {
  blocks_.clear();
  dial_blocks_.clear();
  dial_refusals_.clear();
  retry_blocked_streams();
}

void SimulatedNetwork::reset_connections(const SimulatedRuntime& host, const SimulatedRuntime* peer) {
  for (const SocketId id : list_sockets(host)) {
    Socket& socket = *sockets_[id];
    if ((peer != nullptr && socket.peer->host != peer) || !socket.is_established ||
        !socket.peer->is_established) {
      continue;
    }
    send_reset(socket);
    send_reset(*socket.peer);
  }
}

std::unique_ptr<Connection> SimulatedNetwork::connect(SimulatedRuntime& host, const std::string& address) {
  // An address of no host is refused by the dialing host itself.
  SimulatedRuntime* target = &host;
  if (const auto owner = hosts_by_address_.find(address); owner != hosts_by_address_.end()) {
    target = owner->second;
  } else if (const auto named = hosts_.find(address.substr(0, address.rfind(':'))); named != hosts_.end()) {
    target = named->second;
  }
  const SocketId id = sockets_.size();
  Socket& client = *sockets_.emplace_back(
      std::make_unique<Socket>(Socket{.id = id, .host = &host, .is_established = true}));
  Socket& server = *sockets_.emplace_back(
      std::make_unique<Socket>(Socket{.id = id + 1, .host = target, .peer = &client, .address = address}));
  client.peer = &server;
  client.enter_phase(ConnectionPhase::connecting);
  send_segment(server, {.kind = Segment::Kind::open});
  return std::make_unique<SimulatedConnection>(*this, client);
}

std::unique_ptr<Listener> SimulatedNetwork::listen(SimulatedRuntime& host, std::string address,
                                                   Runtime::AcceptHandler on_accept) {
  if (address.ends_with(":0")) address = host.get_name() + ":" + std::to_string(next_port_++);
  if (listeners_.contains(address)) {
    throw std::system_error(std::make_error_code(std::errc::address_in_use), "cannot listen on " + address);
  }
  auto listener = std::make_unique<SimulatedListener>(*this, address, std::move(on_accept));
  listeners_[address] = listener.get();
  hosts_by_address_[address] = &host;
  return listener;
}

void SimulatedNetwork::abort_connections(const SimulatedRuntime& host) {
  std::erase_if(listeners_, [&](const auto& entry) { return hosts_by_address_.at(entry.first) == &host; });
  for (const SocketId id : list_sockets(host)) {
    Socket* socket = find_socket(id);
    if (socket == nullptr || !socket->is_established || socket->is_closed) continue;
    if (socket->connection != nullptr) socket->connection->detach();
    send_reset(*socket->peer);
    close_socket(*socket);
  }
}

void SimulatedNetwork::retry_blocked_streams() {
  for (const SocketId id : std::exchange(blocked_receivers_, {})) {
    simulation_.schedule(simulation_.get_random().draw_duration(0us, max_retransmission_delay), [this, id] {
      if (Socket* socket = find_socket(id)) transmit_segments(*socket);
      receive_segments(id);
    });
  }
}

SimulatedNetwork::Socket* SimulatedNetwork::find_socket(SocketId id) { return sockets_[id].get(); }

std::vector<SimulatedNetwork::SocketId> SimulatedNetwork::list_sockets(const SimulatedRuntime& host) const {
  std::vector<SocketId> ids;
  for (const auto& socket : sockets_) {
    if (socket != nullptr && socket->host == &host) ids.push_back(socket->id);
  }
  return ids;
}

bool SimulatedNetwork::is_blocked(const Socket& receiver) const {
  const SimulatedRuntime* sender_host = receiver.peer->host;
  if (!sender_host->has_power() || !receiver.host->has_power()) return true;
  const HostPair dial =
      receiver.address.empty() ? HostPair(receiver.host, sender_host) : HostPair(sender_host, receiver.host);
  return dial_blocks_.contains(dial) || blocks_.contains({sender_host, receiver.host}) ||
         (!receiver.is_established && blocks_.contains({receiver.host, sender_host}));
}

void SimulatedNetwork::send_data(Socket& receiver, const Bytes& data) {
  Random& random = simulation_.get_random();
  const bool is_segmented = options_.bytes_per_second != 0 || receiver.host->has_cpu_costs() ||
                            receiver.host->get_interface_limits().is_limited() ||
                            receiver.peer->host->get_interface_limits().is_limited();
  const size_t step = is_segmented ? std::min(data.size(), max_segment_size) : data.size();
  const size_t split_size = random.draw_boolean(options_.split_probability) ? random.draw_index(step) : 0;
  if (split_size > 0) send_segment(receiver, {.data = data.slice(0, split_size)});
  for (size_t offset = split_size; offset < data.size(); offset += step)
    send_segment(receiver, {.data = data.slice(offset, std::min(step, data.size() - offset))});
}

void SimulatedNetwork::send_segment(Socket& receiver, Segment segment) {
  if (receiver.is_closed || receiver.is_input_ended) return;
  receiver.is_input_ended = segment.kind == Segment::Kind::end;
  receiver.input_size += segment.data.size();
  const bool is_limited = receiver.host->get_interface_limits().is_limited() ||
                          receiver.peer->host->get_interface_limits().is_limited();
  if (receiver.unsent.empty() && receiver.queued.empty() &&
      (!is_limited || segment.kind != Segment::Kind::data))
    return propagate_segment(receiver, std::move(segment));
  receiver.unsent.push_back(std::move(segment));
  transmit_segments(receiver);
}

void SimulatedNetwork::transmit_segments(Socket& receiver) {
  while (!receiver.unsent.empty() && receiver.queued_size < congestion_window_size) {
    if (is_blocked(receiver)) {
      blocked_receivers_.insert(receiver.id);
      return;
    }
    // Writes that have waited share their packets.
    size_t size = 0;
    size_t count = 0;
    for (; !receiver.unsent.empty() && size < max_segment_size / 2; receiver.unsent.pop_front(), ++count)
      size += receiver.queued.emplace_back(std::move(receiver.unsent.front())).data.size();
    receiver.queued_size += size;
    const auto finish_transfer = [this, size, count](Socket& socket) {
      for (size_t index = 0; index < count; ++index, socket.queued.pop_front())
        propagate_segment(socket, std::move(socket.queued.front()));
      socket.queued_size -= size;
      transmit_segments(socket);
    };
    const SimulatedRuntime& sender = *receiver.peer->host;
    pass_interface(
        send_queues_[&sender], sender, receiver, size, [this, size, finish_transfer](Socket& socket) {
          pass_interface(receive_queues_[socket.host], *socket.host, socket, size, finish_transfer);
        });
  }
}

void SimulatedNetwork::pass_interface(InterfaceQueue& queue, const SimulatedRuntime& host,
                                      const Socket& receiver, size_t size,
                                      std::function<void(Socket&)> on_passed) {
  const Duration now = simulation_.get_time();
  simulation_.schedule(
      queue.add_transfer(now, size, host.get_interface_limits()) - now,
      [this, id = receiver.id, version = receiver.queue_version, on_passed = std::move(on_passed)] {
        Socket* socket = find_socket(id);
        if (socket != nullptr && socket->queue_version == version) on_passed(*socket);
      });
}

void SimulatedNetwork::propagate_segment(Socket& receiver, Segment segment) {
  Random& random = simulation_.get_random();
  Duration delay = random.draw_duration(options_.min_delay, options_.max_delay);
  // The handshake takes one and a half round trips.
  if (segment.kind == Segment::Kind::open) delay *= 3;
  if (random.draw_boolean(options_.spike_probability))
    delay += random.draw_duration(0us, options_.max_spike_delay);
  delay += compute_transmission_delay(receiver, segment.data.size());
  segment.arrival_time = simulation_.get_time() + delay;
  receiver.input.push_back(std::move(segment));
  simulation_.schedule(delay, [this, id = receiver.id] { receive_segments(id); });
}

Duration SimulatedNetwork::compute_transmission_delay(const Socket& receiver, size_t size) {
  if (options_.bytes_per_second == 0) return 0us;
  const Duration now = simulation_.get_time();
  const Duration duration = compute_transfer_time(size, options_.bytes_per_second);
  return std::max(uplinks_[receiver.peer->host].add_transfer(receiver.id, now, duration),
                  downlinks_[receiver.host].add_transfer(receiver.id, now, duration)) -
         now;
}

void SimulatedNetwork::send_reset(Socket& receiver) {
  if (receiver.is_closed || receiver.is_input_ended) return;
  // A host without power cannot retransmit; otherwise any prefix of the data in flight may still arrive.
  const size_t min_count = receiver.is_established ? receiver.arrived_count : 1;
  const size_t kept_count = receiver.peer->host->has_power()
                                ? simulation_.get_random().draw_integer(min_count, receiver.input.size())
                                : min_count;
  receiver.input.resize(kept_count);
  receiver.discard_queued_segments();
  send_segment(receiver, {.kind = Segment::Kind::end, .end_reason = "connection reset by the peer"});
}

void SimulatedNetwork::close_socket(Socket& socket) {
  socket.is_closed = true;
  uplinks_[socket.peer->host].cancel_transfers(socket.id);
  downlinks_[socket.host].cancel_transfers(socket.id);
  socket.input.clear();
  socket.discard_queued_segments();
  socket.arrived_count = socket.input_size = 0;
  if (!socket.peer->is_closed) return;
  const SocketId id = socket.id;
  sockets_[id].reset();
  sockets_[id ^ 1].reset();
}

void SimulatedNetwork::receive_segments(SocketId id) {
  Socket* socket = find_socket(id);
  if (socket == nullptr || socket->arrived_count == socket->input.size()) return;
  if (is_blocked(*socket)) {
    blocked_receivers_.insert(id);
    return;
  }
  const size_t previous_count = socket->arrived_count;
  while (socket->arrived_count < socket->input.size() &&
         socket->input[socket->arrived_count].arrival_time <= simulation_.get_time()) {
    ++socket->arrived_count;
  }
  if (socket->arrived_count == previous_count) return;
  if (!socket->is_established && !listeners_.contains(socket->address)) return accept_socket(*socket);
  if (!std::exchange(socket->is_established, true))
    socket->peer->enter_phase(socket->host->has_tls() ? ConnectionPhase::handshaking : ConnectionPhase::open);
  request_read(*socket);
}

void SimulatedNetwork::request_read(Socket& socket) {
  if (std::exchange(socket.is_read_requested, true)) return;
  socket.host->post([this, id = socket.id] { read_socket(id); });
}

void SimulatedNetwork::read_socket(SocketId id) {
  Socket* socket = find_socket(id);
  if (socket == nullptr || socket->is_closed) return;
  socket->is_read_requested = false;
  if (socket->connection != nullptr) return socket->connection->read_input();
  if (!socket->host->has_tls() || advance_handshake(*socket)) accept_socket(*socket);
}

bool SimulatedNetwork::advance_handshake(Socket& socket) {
  const Duration now = simulation_.get_time();
  if (socket.handshake_end_time && now < *socket.handshake_end_time) return false;
  if (socket.handshake_end_time) {
    socket.peer->enter_phase(ConnectionPhase::open);
    return true;
  }
  const std::optional<Duration> duration = socket.host->start_handshake(socket.peer->is_closed);
  if (!duration) {
    send_segment(*socket.peer, {.kind = Segment::Kind::end, .end_reason = "the TLS handshake was refused"});
    close_socket(socket);
    return false;
  }
  // The client sends its first frame one round trip later.
  socket.handshake_end_time = now + *duration + options_.min_delay + options_.max_delay;
  simulation_.schedule(*socket.handshake_end_time - now, [this, id = socket.id] {
    if (Socket* accepted = find_socket(id); accepted != nullptr && !accepted->is_closed)
      request_read(*accepted);
  });
  return false;
}

void SimulatedNetwork::accept_socket(Socket& socket) {
  const auto listener = listeners_.find(socket.address);
  if (listener == listeners_.end() || hosts_by_address_.at(socket.address) != socket.host ||
      dial_refusals_.contains({socket.peer->host, socket.host})) {
    send_segment(*socket.peer,
                 {.kind = Segment::Kind::end, .end_reason = "connect failed: Connection refused"});
    return close_socket(socket);
  }
  socket.input.pop_front();
  --socket.arrived_count;
  request_read(socket);
  const auto on_accept = listener->second->on_accept;
  (*on_accept)(std::make_unique<SimulatedConnection>(*this, socket));
}

void SimulatedNetwork::observe_data(Socket& receiver, const Bytes& data) {
  trace_hash_ =
      Random(trace_hash_ ^ receiver.id ^ (static_cast<uint64_t>(simulation_.get_time().count()) << 20))
          .generate() +
      compute_checksum(data);
  if ((frame_observers_.empty() && !receiver.host->has_cpu_costs()) || !receiver.is_observable) return;
  receiver.observer_splitter.add_input(data);
  try {
    while (const auto frame = receiver.observer_splitter.take_frame(max_frame_body_size)) {
      receiver.host->charge_cpu_time(&CpuCosts::received_message);
      for (const FrameObserver& observer : frame_observers_)
        observer(*receiver.peer->host, *receiver.host, *frame);
    }
  } catch (const CodedProtocolError&) {
    receiver.is_observable = false;
  }
}

}  // namespace tracksplit
