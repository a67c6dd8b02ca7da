#pragma once

#include <functional>
#include <memory>

namespace tracksplit {

struct GatewayContext;

/// A protocol that another component adds to the gateway. It runs on the gateway's thread and owns its
/// EncoderConnection objects.
class EncoderServer {
 public:
  virtual ~EncoderServer() = default;
  /// Disconnects the encoders and refuses new ones.
  virtual void start_drain() = 0;
};

/// Throws if an address cannot be bound.
using EncoderServerFactory = std::function<std::unique_ptr<EncoderServer>(GatewayContext&)>;

}  // namespace tracksplit
