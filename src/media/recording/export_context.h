#pragma once

#include <functional>
#include <stop_token>

#include "adapters/object_store/object_store.h"
#include "base/net/socket.h"
#include "protocol/peer/export_messages.h"

namespace tracksplit {

/// What an export's thread gets from its edge. That thread may block, so a slow destination delays nothing
/// else. An attempt that throws is repeated from its start, like that of a successor.
struct ExportContext {
  const ExportLease& lease;
  const ObjectStores& stores;
  /// Opens a non-blocking viewer connection that needs no token.
  std::function<UniqueDescriptor()> connect;
  std::stop_token stop_token;
  /// The attempt is working.
  std::function<void(const RecordingSummary&)> report_progress;

  void throw_if_stopped() const {
    if (stop_token.stop_requested()) throw std::runtime_error("the lease has ended");
  }
};

/// Another holder has written the recording under `epoch`.
class FencedError : public std::runtime_error {
 public:
  explicit FencedError(uint64_t epoch) : std::runtime_error("another edge has the lease"), epoch_(epoch) {}
  uint64_t get_epoch() const { return epoch_; }

 private:
  uint64_t epoch_;
};

}  // namespace tracksplit
