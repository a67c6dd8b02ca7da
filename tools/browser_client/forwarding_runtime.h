#pragma once

#include "base/net/runtime.h"

namespace tracksplit {

/// The base of a runtime that differs from another only in its outgoing connections.
class ForwardingRuntime : public Runtime {
 public:
  explicit ForwardingRuntime(Runtime& runtime) : runtime_(runtime) {}

  Instant now() const override { return runtime_.now(); }
  Instant get_observed_time() const override { return runtime_.get_observed_time(); }
  ClockSample read_clocks() const override { return runtime_.read_clocks(); }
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

 protected:
  Runtime& runtime_;
};

}  // namespace tracksplit
