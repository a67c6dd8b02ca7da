#pragma once

#include "base/net/runtime.h"
#include "base/security/access_token.h"
#include "bench/recorder.h"

namespace tracksplit::bench {

/// Converts between the monotonic clock and scenario time.
struct ScenarioClock {
  static Instant read_monotonic_clock() {
    return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  }
  /// Reads the clock, unlike Runtime::now(), so that time spent on other connections counts as delay.
  Duration now() const { return read_clock() - origin; }
  Instant read_clock() const {
    return simulated_runtime == nullptr ? read_monotonic_clock() : simulated_runtime->now();
  }

  Instant origin;
  /// If set, it supplies the time, and runs all clients.
  Runtime* simulated_runtime = nullptr;
};

/// Where clients connect.
struct Endpoints {
  std::vector<std::string> ingests;
  std::vector<std::string> edges;
  /// The edges' HTTP ports.
  std::vector<std::string> http_edges;

  bool operator==(const Endpoints&) const = default;
};

/// Returns `addresses` starting at `offset`, which spreads clients over the servers.
inline std::vector<std::string> rotate_addresses(std::vector<std::string> addresses, uint64_t offset) {
  std::ranges::rotate(addresses, addresses.begin() + static_cast<ptrdiff_t>(offset % addresses.size()));
  return addresses;
}

struct Acknowledgement {
  ChannelId incarnation = ChannelId::none;
  Source source = Source::video;
  uint64_t sequence = 0;
  Instant time;
};

/// What the clients of one thread share.
struct LoadContext {
  Runtime& runtime;
  Recorder& recorder;
  ScenarioClock clock;
  Endpoints endpoints;
  std::optional<TokenSigner> token_signer;
  /// Optional; called from every load thread.
  std::function<void(const Acknowledgement&)> on_acknowledgement;
};

/// A channel or a viewer. It starts by itself at its scenario time.
class LoadClient {
 public:
  virtual ~LoadClient() = default;

  virtual void handle_fault(const std::shared_ptr<const FaultNotice>& notice) = 0;
  /// LoadContext::endpoints has changed.
  virtual void update_addresses() = 0;
  /// Whether the run need not wait for this client any longer.
  virtual bool is_drained() const = 0;
  /// Disconnects and runs the final checks. Later calls do nothing.
  virtual void close() = 0;
};

}  // namespace tracksplit::bench
