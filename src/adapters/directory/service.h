#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/core/host_port.h"
#include "base/core/token_verdict.h"

namespace tracksplit {

/// Judges `token` on `channel`, apart from revocations, which the directory has. Thread-safe.
using TokenCheck = std::function<TokenVerdict(std::string_view channel, std::string_view token)>;

/// What every role needs to know about its own node.
struct NodeOptions {
  std::string name;
  std::string zone;
  /// "host:port" of the peer port; port 0 picks a free one.
  std::string listen_address = "127.0.0.1:0";
  /// The host that other nodes and clients dial; empty uses the bound host.
  std::string advertised_host;
  /// The host that clients dial, if they cannot reach `advertised_host`.
  std::string public_host;
  /// For an ingest's publishers, an edge's viewers, or a coordinator's admin requests, whose channel is
  /// empty. Null allows everyone.
  TokenCheck check_token;

  /// Returns nothing if the node requires no tokens.
  std::optional<TokenVerdict> evaluate_token(std::string_view channel, std::string_view token) const {
    return check_token ? std::optional(check_token(channel, token)) : std::nullopt;
  }
  std::optional<std::string> find_token_refusal(std::string_view channel, std::string_view token) const {
    return check_token ? check_token(channel, token).refusal : std::nullopt;
  }
  std::string get_advertised_address(const std::string& bound_address) const {
    if (advertised_host.empty()) return bound_address;
    return advertised_host + ':' + std::to_string(split_address(bound_address).port);
  }
  std::string get_public_address(const std::string& bound_address) const {
    if (public_host.empty()) return get_advertised_address(bound_address);
    return public_host + ':' + std::to_string(split_address(bound_address).port);
  }
};

struct StatusDocument;

/// A running role. It serves from construction to destruction.
class Service {
 public:
  virtual ~Service() = default;
  /// Moves this node's work elsewhere, then calls `on_drained` once.
  virtual void start_drain(std::function<void()> on_drained) = 0;
  /// Returns the status without the details of any channel.
  virtual StatusDocument get_status() const = 0;
};

}  // namespace tracksplit
