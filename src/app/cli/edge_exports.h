#pragma once

#include "app/cli/node_runner.h"
#include "media/hls/recorded_resource.h"
#include "media/recording/export_host.h"
#include "media/recording/recording_server.h"

namespace tracksplit {

/// Connects an edge's recordings, pushes and replays to its loop and its coordinator.
class EdgeExports {
 public:
  /// `accept_viewer` is Edge::accept_internal_viewer. The loop must not run after the destruction.
  EdgeExports(NodeRunner& runner, std::function<void(std::unique_ptr<Connection>)> accept_viewer);

  /// Null if the configuration has no store.
  RecordingReader get_recording_reader();
  /// Call it before the users of get_recording_reader are destroyed.
  void stop_reading();

 private:
  const ObjectStores stores_;
  ExportHost host_;
  std::optional<RecordingServer> server_;
};

}  // namespace tracksplit
