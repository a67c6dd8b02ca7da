#pragma once

#include "roles/edge/viewer_writer.h"

namespace tracksplit {

/// Advises one viewer, with SwitchServer, to hedge on another edge.
class SwitchAdvisor {
 public:
  SwitchAdvisor(ViewerContext& context, ViewerWriter& writer) : context_(context), writer_(writer) {}

  /// Without `target`, it chooses another edge.
  void send_advice(const std::string& channel_name, const NodeEntry* target = nullptr);
  /// Sends the advice at the first call after reset_backoff, and then at doubling intervals.
  void repeat_advice(const std::string& channel_name);
  void reset_backoff() { backoff_.reset(); }

 private:
  struct Backoff {
    Instant next_time;
    Duration delay;
  };

  ViewerContext& context_;
  ViewerWriter& writer_;
  std::optional<Backoff> backoff_;
};

}  // namespace tracksplit
