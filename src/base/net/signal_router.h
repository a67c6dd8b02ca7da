#pragma once

#include <csignal>
#include <map>

#include "base/net/poller.h"

namespace tracksplit {

/// Turns signals into callbacks on a Poller's thread. It uses a pipe instead of signalfd, so that no thread
/// has to block signals and child processes inherit no signal mask.
class SignalRouter {
 public:
  explicit SignalRouter(Poller& poller);
  /// Restores the previous dispositions.
  ~SignalRouter();

  void set_handler(int signal_number, std::function<void()> on_signal);

 private:
  struct Route {
    std::function<void()> on_signal;
    struct sigaction previous_action {};
    int previous_descriptor = -1;
  };

  void dispatch_signal();

  Poller& poller_;
  UniqueDescriptor read_end_;
  UniqueDescriptor write_end_;
  std::map<int, Route> routes_;
};

}  // namespace tracksplit
