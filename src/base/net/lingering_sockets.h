#pragma once

#include <map>

#include "base/net/poller.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// Closes sockets gracefully: it sends the remaining output, then discards input until the peer closes.
/// Closing with unread input would send a reset, which can destroy a final Error before the peer reads it.
class LingeringSockets {
 public:
  LingeringSockets(Runtime& runtime, Poller& poller, Duration timeout)
      : runtime_(runtime), poller_(poller), timeout_(timeout) {}

  /// `socket` must not be registered with the poller.
  void add(UniqueDescriptor socket, ByteQueue output);

 private:
  struct Entry {
    UniqueDescriptor socket;
    ByteQueue output;
    std::unique_ptr<Timer> timer;
    bool is_input_ended = false;
    bool is_output_ended = false;
  };

  void advance_shutdown(int descriptor, uint32_t events);
  void close(int descriptor);

  Runtime& runtime_;
  Poller& poller_;
  Duration timeout_;
  std::map<int, Entry> entries_;
};

}  // namespace tracksplit
