#pragma once

#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// A subscription beside a feed's own, which shows when a relay has caught up with that feed. A relay that
/// does not carry the channel yet must first subscribe and load a group of pictures, and so must its own
/// parent.
class RelayProbe {
 public:
  /// Replaces an open probe.
  void open(LinkPool& links, Link& link, const StreamKey& stream, const std::string& channel_name,
            BundleIndex next_bundle) {
    close(links);
    link_ = link.get_id();
    stream_ = stream;
    link.send(Subscribe{.stream = stream, .first_bundle = next_bundle, .channel_name = channel_name});
  }
  void close(LinkPool& links) {
    if (Link* link = links.find(std::exchange(link_, LinkId::none)))
      link->send(
          CloseStream{.stream = stream_, .error = {.code = ErrorCode::unavailable, .message = "probed"}});
  }
  bool has_stream(const Link& link, const StreamKey& stream) const {
    return link_ == link.get_id() && stream_.serial == stream.serial;
  }

 private:
  LinkId link_ = LinkId::none;
  StreamKey stream_;
};

}  // namespace tracksplit
