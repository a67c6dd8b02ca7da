#include "base/net/tcp_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <system_error>

#include "base/core/timing.h"
#include "base/net/tcp_delivery.h"

namespace tracksplit {
namespace {

constexpr size_t read_block_size = 256 * 1024;
/// A block with less free space is abandoned, which bounds the waste at an eighth.
constexpr size_t min_read_size = 32 * 1024;
/// A connection uses the addresses of an earlier lookup once its own has taken this long. Old addresses may
/// have a new owner, so they are only for a name server that has failed, and not for a slow one.
constexpr Duration max_lookup_time = 50ms;
constexpr Duration max_lookup_time_for_old_result = default_timing.get_reply_timeout() / 2;
constexpr Duration old_result_age = 30s;

}  // namespace

void TcpContext::prepare_read_block(size_t min_free_size) {
  // Reusing a block that no frame refers to keeps it in the cache.
  if (read_block.is_unique()) read_block_used_size = 0;
  if (read_block.size() - read_block_used_size >= min_free_size) return;
  read_block = Bytes::allocate(read_block_size);
  read_block_used_size = 0;
}

void TcpContext::flush_connections() {
  shared_writes.perform_writes(write_threads);
  for (SharedWriteBatch::Write& write : shared_writes.get_writes()) {
    if (write.connection == nullptr || write.is_complete) continue;
    // The flush below finds out whether the socket is full or has failed.
    write.connection->schedule_flush();
    write.connection->requeue_shared_write(write);
  }
  shared_writes.clear();
  // Flushing runs no handler and accesses only its own connection, so the list does not change meanwhile and
  // several threads can share it.
  write_threads.run_tasks(dirty_connections.size(), [this](size_t index, size_t /*thread_index*/) {
    TcpConnection* connection = dirty_connections[index];
    if (connection == nullptr) return;
    connection->dirty_index_ = TcpConnection::not_dirty;
    connection->flush();
  });
  dirty_connections.clear();
}

TcpConnection::TcpConnection(TcpContext& context, AcceptedSocket accepted,
                             std::shared_ptr<AssemblyBudget> budget)
    : context_(context) {
  if (budget != nullptr)
    incomplete_message_.emplace(std::move(budget), [this] { drop_incomplete_message(); });
  adopt_socket(std::move(accepted));
}

TcpConnection::TcpConnection(TcpContext& context, const std::string& address, const TlsContext* tls)
    : context_(context), last_receive_time_(context.runtime.now()), attempt_(std::make_unique<Attempt>()) {
  attempt_->address = address;
  attempt_->tls = tls;
  try {
    if (const auto numeric_address = parse_numeric_address(address)) {
      attach_socket(start_connect(*numeric_address));
      return;
    }
    start_lookup();
  } catch (const std::system_error& error) {
    defer_task([this, reason = std::string(error.what())] { close_and_notify(reason); });
  }
}

void TcpConnection::start_lookup() {
  const std::string& address = attempt_->address;
  context_.resolver.resolve_address(address, attempt_->lifetime.get_token(),
                                    std::bind_front(&TcpConnection::finish_lookup, this));
  const std::optional<Duration> age = context_.resolver.find_last_result_age(address);
  if (!age) return;
  deferred_task_ = context_.runtime.create_timer(
      [this] { finish_lookup(std::string("the name server does not answer")); });
  deferred_task_->start_at(context_.runtime.now() +
                           (*age < old_result_age ? max_lookup_time : max_lookup_time_for_old_result));
}

void TcpConnection::finish_lookup(const Resolver::Result& result) {
  if (state_ != State::connecting) return;
  deferred_task_.reset();
  const auto* failure_reason = std::get_if<std::string>(&result);
  if (failure_reason != nullptr && socket_.is_open()) return;
  std::vector<SocketAddress> addresses = failure_reason != nullptr
                                             ? context_.resolver.find_last_result(attempt_->address)
                                             : std::get<std::vector<SocketAddress>>(result);
  if (addresses.empty()) return close_and_notify(*failure_reason);
  if (socket_.is_open()) {
    // An address of the earlier lookup has not accepted yet.
    if (std::ranges::count(addresses, attempt_->current_address, format_address) != 0) return;
    close_connecting_socket();
  }
  attempt_->untried_addresses = std::move(addresses);
  connect_to_next_address();
}

void TcpConnection::close_connecting_socket() {
  context_.poller.remove(socket_.get());
  socket_ = {};
}

void TcpConnection::start_handshake() {
  state_ = State::handshaking;
  context_.poller.remove(socket_.get());
  attempt_->handshake = std::make_shared<Handshake>(
      std::move(socket_), attempt_->address,
      [tasks = context_.tasks, finish = attempt_->lifetime.guard_callback([this] { finish_handshake(); })](
          const std::shared_ptr<Handshake>&) { tasks->post(finish); });
  attempt_->tls->get_handshake_pool().start_handshake(attempt_->handshake);
}

void TcpConnection::finish_handshake() {
  const std::shared_ptr<Handshake> handshake = std::move(attempt_->handshake);
  attempt_.reset();
  if (!handshake->get_failure_reason().empty()) return close_and_notify(handshake->get_failure_reason());
  adopt_socket(handshake->take_connection());
}

void TcpConnection::adopt_socket(AcceptedSocket accepted) {
  state_ = State::open;
  last_receive_time_ = context_.runtime.now();
  tls_ = std::move(accepted.tls);
  if (tls_ != nullptr) apply_close_notify(accepted.socket.get(), *tls_);
  attach_socket(std::move(accepted.socket));
  update_events();
  if (!output_.empty() || (tls_ != nullptr && !tls_->get_output().empty())) schedule_flush();
  if (accepted.input.empty()) return;
  splitter_.add_input(std::move(accepted.input));
  defer_task([this] { deliver_frames(); });
}

TcpConnection::~TcpConnection() { close_transport(); }

Instant TcpConnection::get_last_progress_time() const {
  if (state_ != State::handshaking) return last_receive_time_;
  return attempt_->handshake->get_last_progress_time(context_.runtime.now());
}

void TcpConnection::send_shared(const SharedFramesPointer& frames) {
  if (state_ != State::open || is_write_blocked_ || !output_.empty() || find_shared_write() != nullptr)
    return Connection::send_shared(frames);
  shared_write_index_ = context_.shared_writes.add_write(*this, socket_.get(), tls_.get(), frames);
}

std::optional<DeliveryStatus> TcpConnection::get_delivery_status() const {
  std::optional<DeliveryStatus> status = read_delivery_status(socket_.get());
  if (!status) return std::nullopt;
  const size_t queued_size = get_queued_size() + (tls_ != nullptr ? tls_->get_output().size() : 0);
  status->written_size += queued_size;
  status->unsent_size += queued_size;
  return status;
}

void TcpConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused || state_ != State::open) return;
  update_events();
  if (!is_paused) defer_task([this] { deliver_frames(); });
}

void TcpConnection::delay_acknowledgements() { is_delaying_acknowledgements_ = true; }

void TcpConnection::schedule_flush() {
  if (state_ == State::closed) return output_.consume(output_.size());
  if (dirty_index_ != not_dirty || is_write_blocked_ || state_ != State::open) return;
  dirty_index_ = context_.dirty_connections.size();
  context_.dirty_connections.push_back(this);
}

void TcpConnection::close_transport() {
  const State previous_state = std::exchange(state_, State::closed);
  if (dirty_index_ != not_dirty) context_.dirty_connections[std::exchange(dirty_index_, not_dirty)] = nullptr;
  if (SharedWriteBatch::Write* write = find_shared_write()) requeue_shared_write(*write);
  deferred_task_.reset();
  if (attempt_ != nullptr && attempt_->handshake != nullptr) attempt_->handshake->cancel();
  // Output that was meant to be encrypted must not linger as plaintext.
  if (attempt_ != nullptr && attempt_->tls != nullptr) output_.consume(output_.size());
  attempt_.reset();
  if (incomplete_message_) incomplete_message_->resize(0);
  if (socket_.is_open()) {
    context_.poller.remove(socket_.get());
    if (tls_ != nullptr) {
      tls_->encrypt(output_, SIZE_MAX);
      tls_->answer_close_notify();
      output_ = std::exchange(tls_->get_output(), {});
    }
    if (previous_state == State::open || !output_.empty()) {
      context_.lingering_sockets.add(std::move(socket_), std::exchange(output_, {}));
    }
    socket_ = {};
  }
  output_.consume(output_.size());
}

SharedWriteBatch::Write* TcpConnection::find_shared_write() {
  const std::span writes = context_.shared_writes.get_writes();
  const bool is_found = shared_write_index_ < writes.size() && writes[shared_write_index_].connection == this;
  return is_found ? &writes[shared_write_index_] : nullptr;
}

void TcpConnection::requeue_shared_write(SharedWriteBatch::Write& write) {
  ByteQueue output;
  for (const Bytes& slice : context_.shared_writes.get_frames(write).slices) output.append_shared(slice);
  output.consume(write.sent_size);
  for (const Bytes& slice : output_.get_slices()) output.append_shared(slice);
  output_ = std::move(output);
  write.connection = nullptr;
}

void TcpConnection::connect_to_next_address() {
  for (;;) {
    const SocketAddress address = attempt_->untried_addresses.front();
    attempt_->untried_addresses.erase(attempt_->untried_addresses.begin());
    attempt_->current_address = format_address(address);
    try {
      return attach_socket(start_connect(address));
    } catch (const std::system_error& error) {
      if (attempt_->untried_addresses.empty()) return close_and_notify(error.what());
    }
  }
}

void TcpConnection::drop_incomplete_message() {
  const Error error{.code = ErrorCode::unavailable,
                    .message = "too many large messages are incomplete on this port: dropped body_size=" +
                               std::to_string(splitter_.get_incomplete_size())};
  splitter_ = {};
  send(error);
  close_transport();
  // Another connection may be on the stack, which the handler could destroy.
  defer_task([this, reason = error.message] { close_and_notify(reason); });
}

void TcpConnection::attach_socket(UniqueDescriptor socket) {
  context_.poller.add(socket.get(), state_ == State::open ? EPOLLIN : EPOLLOUT,
                      [this](uint32_t events) { handle_events(events); });
  socket_ = std::move(socket);
}

void TcpConnection::defer_task(std::function<void()> task) {
  deferred_task_ = context_.runtime.create_timer(std::move(task));
  deferred_task_->start_at(context_.runtime.now());
}

void TcpConnection::handle_events(uint32_t events) {
  const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
  if (has_failed && state_ == State::connecting && !attempt_->untried_addresses.empty()) {
    close_connecting_socket();
    return connect_to_next_address();
  }
  // A failure cannot be masked in epoll, so it also ends a paused connection.
  if (has_failed && (state_ == State::connecting || is_paused_)) {
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    return fail_operation(state_ == State::connecting ? "connect" : "connection",
                          error != 0 ? error : ECONNRESET);
  }
  if (state_ == State::connecting) {
    if (attempt_->tls != nullptr) return start_handshake();
    attempt_.reset();
    state_ = State::open;
  }
  if ((events & EPOLLOUT) != 0) {
    is_write_blocked_ = false;
    schedule_flush();
  }
  if (has_failed || (events & EPOLLIN) != 0) read_input();
}

void TcpConnection::read_input() {
  // Frames that were buffered during a pause come first.
  if (deferred_task_ != nullptr) {
    deferred_task_.reset();
    if (!deliver_frames()) return;
  }
  if (is_delaying_acknowledgements_) {
    // The kernel forgets this whenever its acknowledgement timer expires.
    const int is_quick = 0;
    setsockopt(socket_.get(), IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof is_quick);
  }
  size_t total_size = 0;
  for (bool is_full = true; is_full && !is_paused_ && state_ != State::closed;) {
    if (total_size >= context_.read_limit) {
      context_.has_unread_input = true;
      return;
    }
    ssize_t size = 0;
    try {
      size = receive_into_splitter(is_full);
    } catch (const TlsError& error) {
      output_.consume(output_.size());
      return close_and_notify(error.what());
    }
    if (size == 0) return close_and_notify("connection closed by the peer");
    if (size < 0) {
      if (errno != EAGAIN && errno != EINTR) fail_operation("receive", errno);
      return;
    }
    total_size += size;
    context_.on_read();
    last_receive_time_ = context_.runtime.now();
    if (!deliver_frames()) return;
    if (incomplete_message_) incomplete_message_->resize(splitter_.get_incomplete_size());
  }
}

ssize_t TcpConnection::receive_into_splitter(bool& is_full) {
  if (tls_ != nullptr) return receive_encrypted(is_full);
  context_.prepare_read_block(min_read_size);
  Bytes& block = context_.read_block;
  size_t& used_size = context_.read_block_used_size;
  const std::span<uint8_t> body = splitter_.get_missing_body();
  std::array<iovec, 2> vectors{
      {{body.data(), body.size()},
       {block.get_writable_data() + used_size, std::min(block.size() - used_size, context_.read_limit)}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t result = body.empty() ? recv(socket_.get(), vectors[1].iov_base, vectors[1].iov_len, 0)
                                      : recvmsg(socket_.get(), &message, 0);
  if (result <= 0) return result;

  const size_t body_size = std::min<size_t>(result, body.size());
  const size_t shared_size = result - body_size;
  is_full = shared_size == vectors[1].iov_len;
  splitter_.commit_body_bytes(body_size);
  splitter_.add_input(block.slice(used_size, shared_size));
  used_size += shared_size;
  return result;
}

ssize_t TcpConnection::receive_encrypted(bool& is_full) {
  // All input is decrypted at once, because epoll would not report input that is buffered in the session.
  TlsSession::CiphertextBuffer ciphertext;
  const ssize_t result = recv(socket_.get(), ciphertext.data(), ciphertext.size(), 0);
  if (result <= 0) return result;
  is_full = static_cast<size_t>(result) == ciphertext.size();

  const std::span<uint8_t> body = splitter_.get_missing_body();
  const size_t max_size = result + tls_->get_buffered_size();
  const size_t overflow_size = max_size - std::min(max_size, body.size());
  context_.prepare_read_block(std::min(overflow_size, min_read_size));
  size_t& used_size = context_.read_block_used_size;
  // A large input that does not fit gets a buffer of its own, and leaves the rest of the block to later ones.
  const bool uses_block = overflow_size <= context_.read_block.size() - used_size;
  Bytes overflow =
      uses_block ? context_.read_block.slice(used_size, overflow_size) : Bytes::allocate(overflow_size);
  const size_t size =
      tls_->decrypt(std::span(ciphertext).first(result), body, {overflow.get_writable_data(), overflow_size});
  apply_close_notify(socket_.get(), *tls_);

  const size_t body_size = std::min(size, body.size());
  splitter_.commit_body_bytes(body_size);
  splitter_.add_input(overflow.slice(0, size - body_size));
  if (uses_block) used_size += size - body_size;
  return result;
}

void TcpConnection::flush() {
  if (send_plaintext(socket_.get(), tls_.get(), output_) != 0) {
    // The read path reports the failure, after any input that explains it.
    output_.consume(output_.size());
    shutdown(socket_.get(), SHUT_RDWR);
  }
  is_write_blocked_ = !(tls_ == nullptr ? output_ : tls_->get_output()).empty();
  update_events();
}

void TcpConnection::update_events() {
  context_.poller.set_events(socket_.get(),
                             (is_paused_ ? 0U : EPOLLIN) | (is_write_blocked_ ? EPOLLOUT : 0U));
}

void TcpConnection::fail_operation(const char* operation, int error) {
  output_.consume(output_.size());
  close_and_notify(std::string(operation) + " failed: " + std::generic_category().message(error));
}

}  // namespace tracksplit
