#pragma once

#include "base/net/runtime.h"
#include "protocol/stored/cluster_event.h"

namespace tracksplit {

/// Posts events to one URL from a thread of its own, signed as the Standard Webhooks specification describes.
/// Neither the secret nor the URL, which may hold one, appears in an error.
class WebhookSender {
 public:
  /// `secret` is the content of the secret file. `ca_file` replaces the system's certificate authorities
  /// unless it is empty. Throws for an unusable URL, secret or `ca_file`.
  WebhookSender(Runtime& runtime, const std::string& url, std::string_view secret,
                const std::string& ca_file);
  /// Abandons a request in flight.
  ~WebhookSender();

  /// Implements EventSender.
  void send_events(const EventPage& page, std::function<void(std::string error)> on_done);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
