#include "net/memory_connection.h"

#include "net/framed_connection.h"

namespace tracksplit {
namespace {

class MemoryConnection final : public FramedConnection {
 public:
  explicit MemoryConnection(Runtime& runtime)
      : runtime_(runtime),
        last_receive_time_(runtime.now()),
        read_timer_(runtime.create_timer([this] { read_input(); })) {}
  ~MemoryConnection() override { close_transport(); }

  void attach_peer(MemoryConnection& peer) { peer_ = &peer; }
  void set_reading_paused(bool is_paused) override {
    is_paused_ = is_paused;
    if (!is_paused && !is_closed_) schedule_read();
  }
  Instant get_last_receive_time() const override { return last_receive_time_; }

 private:
  void schedule_read() { read_timer_->start_at(runtime_.now()); }
  void schedule_flush() override {
    peer_ != nullptr ? peer_->schedule_read() : output_.consume(output_.size());
  }

  void close_transport() override {
    is_closed_ = true;
    read_timer_->cancel();
    if (peer_ == nullptr) return;
    peer_->final_input_ = output_.take_all();
    peer_->peer_ = nullptr;
    std::exchange(peer_, nullptr)->schedule_read();
  }

  void read_input() {
    if (!deliver_frames() || is_paused_) return;
    Bytes input = peer_ != nullptr ? peer_->output_.take_all() : std::exchange(final_input_, {});
    if (input.empty()) return peer_ == nullptr ? close_and_notify("connection closed by the peer") : void();
    last_receive_time_ = runtime_.now();
    splitter_.feed(std::move(input));
    if (deliver_frames() && peer_ == nullptr) schedule_read();
  }

  Runtime& runtime_;
  MemoryConnection* peer_ = nullptr;
  /// What the peer had queued when it closed.
  Bytes final_input_;
  bool is_closed_ = false;
  Instant last_receive_time_;
  std::unique_ptr<Timer> read_timer_;
};

}  // namespace

std::pair<std::unique_ptr<Connection>, std::unique_ptr<Connection>> create_connection_pair(Runtime& runtime) {
  auto first = std::make_unique<MemoryConnection>(runtime);
  auto second = std::make_unique<MemoryConnection>(runtime);
  first->attach_peer(*second);
  second->attach_peer(*first);
  return {std::move(first), std::move(second)};
}

}  // namespace tracksplit
