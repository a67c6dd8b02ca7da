#pragma once

#include "media/hls/hls_options.h"
#include "protocol/client/client_messages.h"
#include "protocol/peer/activity_messages.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

/// The edge's side of its HTTP port. All run on the edge's loop.
struct ViewerHandlers {
  /// A viewer that needs no token, and expects a FeedDescription.
  std::function<void(std::unique_ptr<Connection>)> on_internal_viewer;
  /// An open WebSocket (docs/integrating/browser-protocol.md).
  /// A `refusal` is sent over the WebSocket, because a page cannot read the status of a failed handshake.
  std::function<void(std::unique_ptr<Connection>, WatchRequest, const std::optional<Error>& refusal)>
      on_browser;
  /// Whether the directory still lists the incarnation, which it does until the retention has passed.
  std::function<bool(const std::string& name, ChannelId)> is_retained;
};

/// An edge's HTTP port: low-latency HLS, the player page and WebSocket handshakes. docs/integrating/hls.md
/// lists the URLs. It accepts, answers and packages on threads of its own, so none of that delays the edge's
/// loop.
class HlsServer {
 public:
  /// `edge_loop` must not run after the server's destruction. Throws if the address cannot be bound or the
  /// muxer cannot be loaded.
  HlsServer(EventLoop& edge_loop, ViewerHandlers handlers, HlsOptions options);
  ~HlsServer();

  void set_access_rules(AccessRules rules);
  void set_other_edges(std::vector<std::string> http_addresses);
  /// Returns what has been served and reported since the previous call.
  std::vector<PlaybackActivity> take_playbacks();
  std::string get_address() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
