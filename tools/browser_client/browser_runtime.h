#pragma once

#include "base/net/runtime.h"

namespace tracksplit {

/// A Viewer on this runtime speaks docs/integrating/browser-protocol.md to edges' HTTP ports.
class BrowserRuntime final : public Runtime {
 public:
  explicit BrowserRuntime(Runtime& runtime) : runtime_(runtime) {}

  /// The connection turns its WatchRequest into a WebSocket handshake, and delivers each message as a frame.
  std::unique_ptr<Connection> connect(const std::string& address) override;

  Instant now() const override { return runtime_.now(); }
  Instant get_observed_time() const override { return runtime_.get_observed_time(); }
  uint64_t generate_random() override { return runtime_.generate_random(); }
  float get_utilization() const override { return runtime_.get_utilization(); }
  Duration get_lag() const override { return runtime_.get_lag(); }
  std::unique_ptr<Listener> listen(const std::string& address, AcceptHandler on_accept) override {
    return runtime_.listen(address, std::move(on_accept));
  }
  std::unique_ptr<Timer> create_timer(std::function<void()> on_expiry) override {
    return runtime_.create_timer(std::move(on_expiry));
  }
  void post(std::function<void()> task) override { runtime_.post(std::move(task)); }

 private:
  Runtime& runtime_;
};

}  // namespace tracksplit
