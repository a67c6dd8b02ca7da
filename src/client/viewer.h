#pragma once

#include "base/net/runtime.h"
#include "protocol/client/rendition_messages.h"

namespace tracksplit {

struct ViewerOptions {
  /// Edge addresses as "host:port", tried in order. After the loss of an edge, the next one is random.
  std::vector<std::string> addresses;
  std::string channel;
  std::string language;
  std::string token;
  /// Empty starts at the latest keyframe.
  std::optional<Cursor> cursor;
  /// Keeps waiting for the mergers of the broadcast, even if a later one has taken its name.
  bool pin_incarnation = false;
  /// Keeps retrying while the channel does not exist yet.
  bool wait_for_channel = false;
  /// Lets the edge send a lower rendition or audio alone, and skip bundles, while the link is too slow.
  bool is_adaptive = false;
  /// With `cursor`: the get_last_timestamps() of the viewer that has read up to it.
  TrackTimestamps last_timestamps;
};

/// Watches one output. It reconnects by itself and resumes at its cursor, so each unit arrives once.
class Viewer {
 public:
  /// Each handler is optional, and may call or destroy the viewer.
  struct Handlers {
    /// After every WatchAccepted. A new incarnation follows a takeover: its indexes are unrelated, its
    /// timestamps continue, and its first frame needs no earlier bundle.
    std::function<void(const WatchAccepted& accepted, const std::string& address)> on_accepted;
    /// Payload checksums are left to the application. Each cue is in one bundle, and the first bundle of a
    /// connection has the `timeline` with the current ones.
    std::function<void(const Bundle& bundle)> on_bundle;
    /// An accepted connection was lost or a request was refused; the viewer tries again.
    std::function<void(const Error& cause)> on_interrupted;
    /// The last callback: without an error at the end of the stream, or with a final refusal.
    std::function<void(std::optional<Error>)> on_finished;
    /// A connection failed before any answer; the viewer tries again.
    std::function<void(const Error& cause)> on_unreachable;
    /// The cluster has suspended or resumed the channel.
    std::function<void(const ChannelSuspension& suspension)> on_suspension;
    /// With `is_adaptive`. The next bundle's video starts with a keyframe.
    std::function<void(const BundlesSkipped& skipped)> on_skip;
    /// A takeover has found no copy of these units. It precedes the first bundle after their start.
    std::function<void(const UnitsLost& loss)> on_loss;
    /// For diagnostics: each request, also that of a hedge, and each heartbeat of the current edge, which has
    /// nothing else to send. These two must not call or destroy the viewer.
    std::function<void(const std::string& address)> on_request;
    std::function<void()> on_heartbeat;
  };

  Viewer(Runtime& runtime, ViewerOptions options, Handlers handlers);
  ~Viewer();

  /// Applies backpressure to the edge, which disconnects a viewer that falls too far behind.
  void set_reading_paused(bool is_paused);
  /// Replaces the addresses for later reconnects.
  void set_addresses(std::vector<std::string> addresses);
  std::optional<Cursor> get_cursor() const;
  TrackTimestamps get_last_timestamps() const;
  /// Of the last bundle. A new one starts with a keyframe.
  RenditionIndex get_rendition() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
