#pragma once

#include "app/admin/cluster_client.h"
#include "media/recording/clip.h"

namespace tracksplit {

/// Throws std::invalid_argument.
ClipRequest parse_clip_request(const nlohmann::json& body);

/// Cuts clips from the stores, on threads of its own.
class ClipService {
 public:
  ClipService(Runtime& runtime, const StoreConfigs& stores);
  ~ClipService();

  /// The result has the clip as its `file`.
  void create_clip(ClusterClient& cluster, const std::string& recording_id, const ClipRequest& request,
                   const ClusterClient::Handler& on_result);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
