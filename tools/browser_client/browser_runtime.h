#pragma once

#include "browser_client/forwarding_runtime.h"

namespace tracksplit {

/// A Viewer on this runtime speaks docs/integrating/browser-protocol.md to edges' HTTP ports.
class BrowserRuntime final : public ForwardingRuntime {
 public:
  using ForwardingRuntime::ForwardingRuntime;

  /// The connection turns its WatchRequest into a WebSocket handshake, and delivers each message as a frame.
  std::unique_ptr<Connection> connect(const std::string& address) override;
};

}  // namespace tracksplit
