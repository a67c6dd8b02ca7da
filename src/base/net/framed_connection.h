#pragma once

#include "base/net/frame_splitter.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// The transport-independent part of a Connection: it runs the handlers, which may destroy it, and turns
/// protocol errors into an Error for the peer.
class FramedConnection : public Connection {
 public:
  ~FramedConnection() override;

 protected:
  /// Delivers the frames in splitter_ until reading is paused. Returns false if the connection has been
  /// closed or destroyed.
  bool deliver_frames();
  /// Calls close_transport, then on_close, which may destroy this object.
  void close_and_notify(const std::string& reason);
  /// Stops all input and makes a bounded attempt to deliver output_.
  virtual void close_transport() = 0;

  FrameSplitter splitter_;
  bool is_paused_ = false;

 private:
  /// Set while deliver_frames is on the stack.
  bool* is_destroyed_ = nullptr;
};

}  // namespace tracksplit
