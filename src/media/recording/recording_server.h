#pragma once

#include "adapters/object_store/object_store.h"
#include "media/hls/recorded_resource.h"
#include "protocol/peer/export_messages.h"

namespace tracksplit {

/// Reads the files of replays and of rewound broadcasts for an edge's HTTP port. It has threads of its own,
/// so a slow store delays no live viewer. Any thread may call it.
class RecordingServer {
 public:
  using Result = std::variant<RecordedFile, HttpResponse>;

  /// `send_query` asks the coordinator, which may not answer. `stores` must outlive the server.
  RecordingServer(const ObjectStores& stores, std::function<void(const FindRecording&)> send_query);
  ~RecordingServer();

  /// A RecordingReader.
  void read_resource(RecordedResource resource, std::function<void(Result)> on_result);
  void handle_reply(const FindRecordingReply& reply);
  /// No handler runs after it has returned.
  void stop();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
