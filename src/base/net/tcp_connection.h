#pragma once

#include "base/net/accepted_socket.h"
#include "base/net/assembly_budget.h"
#include "base/net/fork_join_pool.h"
#include "base/net/framed_connection.h"
#include "base/net/handshake_pool.h"
#include "base/net/lingering_sockets.h"
#include "base/net/resolver.h"
#include "base/net/shared_write_batch.h"

namespace tracksplit {

class TcpConnection;

/// What the connections of one EventLoop share.
struct TcpContext {
  Runtime& runtime;
  Poller& poller;
  std::shared_ptr<TaskQueue> tasks;
  Resolver resolver;
  LingeringSockets lingering_sockets;
  ForkJoinPool write_threads;
  SharedWriteBatch shared_writes{write_threads.get_thread_count()};
  /// Connections with new output; null where one has been closed since.
  std::vector<TcpConnection*> dirty_connections;
  /// All connections read into one block, one after another, so that retained frames pack it densely and an
  /// idle connection owns no buffer.
  Bytes read_block;
  size_t read_block_used_size = 0;
  /// What one connection may read per iteration, so that it cannot starve the others and the timers.
  static constexpr size_t max_read_limit = size_t{1} << 20;
  size_t read_limit = max_read_limit;
  /// A connection has reached its read limit for this iteration.
  bool has_unread_input = false;
  /// Runs between a read and the delivery of its frames.
  std::function<void()> on_read;

  void prepare_read_block(size_t min_free_size);
  void flush_connections();
};

class TcpConnection final : public FramedConnection {
 public:
  /// A null `budget` is unlimited.
  TcpConnection(TcpContext& context, AcceptedSocket accepted, std::shared_ptr<AssemblyBudget> budget);
  /// A null `tls` is plaintext.
  TcpConnection(TcpContext& context, const std::string& address, const TlsContext* tls);
  ~TcpConnection() override;

  void send_shared(const SharedFramesPointer& frames) override;
  std::string get_remote_address() const override { return tracksplit::get_remote_address(socket_.get()); }
  std::optional<DeliveryStatus> get_delivery_status() const override;
  void set_reading_paused(bool is_paused) override;
  void delay_acknowledgements() override;
  void set_min_retransmission_timeout(Duration timeout) override {
    tracksplit::set_min_retransmission_timeout(socket_.get(), timeout);
  }
  Instant get_last_receive_time() const override { return last_receive_time_; }
  ConnectionPhase get_phase() const override { return state_; }
  Instant get_last_progress_time() const override;
  CertificateNames get_certificate_names() const override {
    return tls_ ? tls_->get_certificate_names() : CertificateNames{};
  }

 private:
  friend TcpContext;
  using State = ConnectionPhase;
  static constexpr size_t not_dirty = SIZE_MAX;

  void schedule_flush() override;
  void close_transport() override;

  /// Returns null unless this connection has a write in the current batch.
  SharedWriteBatch::Write* find_shared_write();
  /// Puts the unsent part of `write` before the queued output, and cancels the write.
  void requeue_shared_write(SharedWriteBatch::Write& write);
  void start_lookup();
  /// Runs again if the lookup ends after its timeout.
  void finish_lookup(const Resolver::Result& result);
  void close_connecting_socket();
  void connect_to_next_address();
  void start_handshake();
  void finish_handshake();
  /// Opens this connection on a socket that is ready for frames.
  void adopt_socket(AcceptedSocket accepted);
  void drop_incomplete_message();
  void attach_socket(UniqueDescriptor socket);
  /// Runs `task` from the loop unless the connection closes first; it replaces an earlier task.
  void defer_task(std::function<void()> task);
  void handle_events(uint32_t events);
  void read_input();
  /// Returns like recv, and sets `is_full` if the socket may hold more.
  ssize_t receive_into_splitter(bool& is_full);
  /// The same with TLS. Throws TlsError.
  ssize_t receive_encrypted(bool& is_full);
  void flush();
  void update_events();
  void fail_operation(const char* operation, int error);

  TcpContext& context_;
  UniqueDescriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  State state_ = State::connecting;
  bool is_write_blocked_ = false;
  bool is_delaying_acknowledgements_ = false;
  /// Valid only if the write at this index belongs to this connection.
  size_t shared_write_index_ = 0;
  size_t dirty_index_ = not_dirty;
  Instant last_receive_time_;
  std::unique_ptr<Timer> deferred_task_;
  /// A dialed connection has this until it opens or closes. Resetting it cancels its callbacks.
  struct Attempt {
    std::string address;
    const TlsContext* tls;
    std::vector<SocketAddress> untried_addresses;
    std::string current_address;
    /// Owns the socket in the phase `handshaking`.
    std::shared_ptr<Handshake> handshake;
    Lifetime lifetime;
  };
  std::unique_ptr<Attempt> attempt_;
  /// Accepted connections only.
  std::optional<AssemblyBudget::Reservation> incomplete_message_;
};

}  // namespace tracksplit
