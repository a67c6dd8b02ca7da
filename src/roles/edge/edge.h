#pragma once

#include "adapters/directory/directory.h"
#include "roles/edge/edge_options.h"

namespace tracksplit {

/// Serves viewers from one subscription per channel. docs/internals/edge.md describes its behaviour.
class Edge final : public Service {
 public:
  /// Throws std::system_error if an address cannot be bound.
  Edge(Runtime& runtime, Directory& directory, EdgeOptions options);
  ~Edge() override;

  /// Redirects the viewers to other edges, spread over drain_duration.
  void start_drain(std::function<void()> on_drained) override;
  /// Serves a viewer in this process. It needs no token, and is never redirected or coalesced.
  void accept_internal_viewer(std::unique_ptr<Connection> connection);
  /// `connection` is an open WebSocket.
  void accept_browser(std::unique_ptr<Connection> connection, WatchRequest request,
                      const std::optional<Error>& refusal);
  /// The bound address for viewers.
  std::string get_client_address() const;
  StatusDocument get_status() const override;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
