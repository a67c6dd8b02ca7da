#pragma once

#include "base/core/lifetime.h"
#include "roles/ingest/ingest_context.h"

namespace tracksplit {

/// Finds the incarnation that a PublishRequest publishes to, in the directory or through admission.
class ChannelResolver {
 public:
  /// At most one handler runs per resolution, possibly inside the call that starts it.
  struct Handlers {
    std::function<void(const std::variant<ChannelId, Error>& result)> on_result;
    /// The incarnation that the session resumes has been removed from the directory.
    std::function<void(ChannelId channel)> on_removal;
  };

  /// `request` and `awaited_incarnation` must outlive the resolver, and are first read by start_resolution.
  ChannelResolver(IngestContext& context, const PublishRequest& request, const ChannelId& awaited_incarnation,
                  Handlers handlers)
      : context_(context),
        request_(request),
        awaited_incarnation_(awaited_incarnation),
        handlers_(std::move(handlers)) {}

  /// `may_take_over` is false for a backup.
  void start_resolution(bool may_take_over);

  // Call these two periodically while a resolution is pending.
  void handle_tick();
  /// Returns why the publisher should try another ingest, if the resolution has timed out.
  std::optional<std::string> find_redirect_reason() const;

 private:
  enum class State : uint8_t {
    idle,
    /// The directory view lacks the incarnation that the session resumes.
    awaiting_directory,
    /// A new session for a live channel; see start_resolution.
    delaying_takeover,
    awaiting_admission,
  };

  /// Returns the live incarnation, unless the request needs a coordinator.
  std::optional<ChannelId> find_live_channel() const;
  void resolve_name();
  void resolve_resumed_incarnation();
  void set_state(State state);
  Duration get_state_age() const { return context_.runtime.get_observed_time() - state_start_time_; }

  IngestContext& context_;
  const PublishRequest& request_;
  const ChannelId& awaited_incarnation_;
  Handlers handlers_;
  State state_ = State::idle;
  Instant state_start_time_;
  Lifetime lifetime_;
};

}  // namespace tracksplit
