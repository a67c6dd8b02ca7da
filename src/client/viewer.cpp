#include "client/viewer.h"

#include <fmt/format.h>

#include "base/core/lifetime.h"
#include "client/cue_receiver.h"
#include "client/lag_estimator.h"
#include "client/loss_filter.h"
#include "client/reconnecting_connection.h"

namespace tracksplit {
namespace {

/// An edge that has just started may not know a channel that the viewer was already watching.
constexpr uint32_t max_unknown_channel_retry_count = 12;

}  // namespace

class Viewer::Impl {
 public:
  Impl(Runtime& runtime, ViewerOptions options, Handlers handlers)
      : runtime_(runtime),
        options_(std::move(options)),
        handlers_(std::move(handlers)),
        connection_(runtime, std::move(options_.addresses),
                    {.on_open = std::bind_front(&Impl::send_request, this),
                     .on_frame = [this](const Frame& frame) { handle_frame(frame); },
                     .on_loss = [this](const Error& cause,
                                       bool is_from_server) { handle_loss(cause, is_from_server); },
                     .on_heartbeat =
                         [this] {
                           lag_.add_heartbeat();
                           connection_.set_lag_allowance(lag_.get_allowance());
                           if (handlers_.on_heartbeat) handlers_.on_heartbeat();
                         },
                     .on_suspicion = [this] { lag_.add_suspicion(); }},
                    ReconnectingConnection::ClientKind::viewer) {}

  void set_reading_paused(bool is_paused) { connection_.set_reading_paused(is_paused); }
  void set_addresses(std::vector<std::string> addresses) { connection_.set_addresses(std::move(addresses)); }
  std::optional<Cursor> get_cursor() const { return options_.cursor; }
  TrackTimestamps get_last_timestamps() const { return options_.last_timestamps; }
  RenditionIndex get_rendition() const { return rendition_; }

 private:
  struct TrackEnd {
    std::optional<SourceTime> timestamp;
    /// An earlier connection has delivered it.
    bool is_unchecked = false;
  };

  void send_request(ServerConnection& server, uint8_t redirect_count) {
    requested_timestamps_[server.get_address()] = options_.last_timestamps;
    server.send(
        WatchRequest{.channel = options_.channel,
                     .language = options_.language,
                     .token = options_.token,
                     .cursor = options_.cursor,
                     .pin_incarnation = options_.pin_incarnation,
                     .redirect_count = redirect_count,
                     .rendition = options_.is_adaptive ? std::optional(decoder_rendition_) : std::nullopt,
                     .last_timestamps = options_.last_timestamps});
    if (handlers_.on_request) handlers_.on_request(server.get_address());
  }

  // Each path calls the application last, because a handler may destroy the viewer.
  void handle_frame(const Frame& frame) {
    dispatch_frame<Bundle, WatchAccepted, UnitsLost, WatchEnded, ChannelSuspension, RenditionChange,
                   BundlesSkipped, BundleCues, TimelineUpdate>(
        frame, [this](auto&& message) { handle_message(std::forward<decltype(message)>(message)); });
  }

  void handle_message(Bundle&& bundle) {
    if (!connection_.is_accepted()) return reject_server("received a bundle before WatchAccepted");
    if (bundle.index != next_index_) {
      return reject_server(fmt::format("received bundle index={}, expected {}", bundle.index, next_index_));
    }
    UnitsLost loss = std::exchange(next_loss_, {});
    if (next_index_++ < options_.cursor->next_bundle) return cues_.skip_bundle();
    const bool is_first_of_connection = !std::exchange(has_connection_delivered_, true);
    if (decoder_rendition_ != connection_rendition_ && has_decoder_state_ &&
        connection_rendition_ != audio_only_rendition && !bundle.video.is_independent()) {
      const std::string cause =
          fmt::format("received rendition={}, expected {}", connection_rendition_, decoder_rendition_);
      if (!is_first_of_connection) return reject_server(cause);
      // Only one of the two connections of a hedge has changed the rendition or skipped.
      return handle_interruption({.code = ErrorCode::unavailable, .message = cause});
    }
    if (!check_timestamps(bundle, is_first_of_connection)) {
      return finish(Error{
          .code = ErrorCode::cursor_expired,
          .message = fmt::format("the log of incarnation={} was rolled back: bundle={} repeats earlier units",
                                 to_integer(options_.cursor->incarnation), bundle.index)});
    }
    rendition_ = decoder_rendition_ = connection_rendition_;
    has_decoder_state_ = true;
    ++options_.cursor->next_bundle;
    loss = losses_.add_bundle(bundle, std::move(loss), options_.last_timestamps);
    options_.last_timestamps.add_units(bundle.audio, bundle.video);
    if (!bundle.video.frames.empty()) {
      lag_.add_bundle(runtime_.now(), bundle.video.frames.back().unit.timestamp);
      connection_.set_lag_allowance(lag_.get_allowance());
    }
    cues_.complete_bundle(bundle);
    if (report_loss(loss) && handlers_.on_bundle) handlers_.on_bundle(bundle);
  }

  /// Returns false if the handler has destroyed the viewer.
  bool report_loss(const UnitsLost& loss) {
    if (loss.ranges.empty() || !handlers_.on_loss) return true;
    bool is_alive = false;
    auto mark_alive = lifetime_.guard_callback([&] { is_alive = true; });
    handlers_.on_loss(loss);
    mark_alive();
    return is_alive;
  }

  /// Returns false if the connection's first unit of a track repeats an earlier one. An edge detects a log
  /// that was rolled back only if it has the earlier bundles.
  bool check_timestamps(const Bundle& bundle, bool is_first_of_connection) {
    // The frames before the last are decode-only, and repeat earlier ones.
    const std::span frames = bundle.video.frames;
    const std::array<std::span<const OutputUnit>, 3> units{frames.last(frames.empty() ? 0 : 1),
                                                           bundle.audio.packets, bundle.audio.captions};
    for (size_t index = 0; index < units.size(); ++index) {
      TrackEnd& end = track_ends_[index];
      end.is_unchecked |= is_first_of_connection;
      if (units[index].empty()) continue;
      if (std::exchange(end.is_unchecked, false) && units[index].front().unit.timestamp <= end.timestamp)
        return false;
      end.timestamp = units[index].back().unit.timestamp;
    }
    return true;
  }

  void handle_message(const RenditionChange& change) { connection_rendition_ = change.rendition; }

  void handle_message(const BundlesSkipped& skipped) {
    if (!options_.is_adaptive || !connection_.is_accepted() || skipped.first_bundle != next_index_ ||
        skipped.end_bundle < next_index_) {
      return reject_server(fmt::format("received a skip from bundle={} to {} at bundle={}",
                                       skipped.first_bundle, skipped.end_bundle, next_index_));
    }
    next_index_ = skipped.end_bundle;
    if (next_index_ <= options_.cursor->next_bundle) return;
    const BundleIndex first_bundle = std::exchange(options_.cursor->next_bundle, next_index_);
    decoder_rendition_ = audio_only_rendition;
    if (handlers_.on_skip) handlers_.on_skip({first_bundle, next_index_});
  }

  void handle_message(WatchAccepted accepted) {
    // The previous connection may have kept delivering since this hedge sent its request.
    const bool is_hedge = options_.cursor && !connection_.is_accepted();
    const bool is_behind = is_hedge
                               ? requested_timestamps_[connection_.get_address()] != options_.last_timestamps
                               : options_.cursor && next_index_ != options_.cursor->next_bundle;
    if (is_behind && accepted.cursor.incarnation != options_.cursor->incarnation) {
      return handle_interruption(
          {.code = ErrorCode::unavailable, .message = "the hedge is behind the viewer at a takeover"});
    }
    requested_timestamps_.clear();
    next_loss_ = {};
    next_index_ = accepted.cursor.next_bundle;
    if (is_hedge && accepted.cursor.incarnation == options_.cursor->incarnation)
      accepted.cursor.next_bundle = std::max(next_index_, options_.cursor->next_bundle);
    if (options_.cursor && accepted.cursor != options_.cursor &&
        accepted.cursor.incarnation <= options_.cursor->incarnation) {
      return reject_server(
          fmt::format("accepted at incarnation={} bundle={}, expected incarnation={} bundle={}",
                      to_integer(accepted.cursor.incarnation), accepted.cursor.next_bundle,
                      to_integer(options_.cursor->incarnation), options_.cursor->next_bundle));
    }
    has_been_accepted_ = true;
    connection_rendition_ = best_rendition;
    has_connection_delivered_ = false;
    if (!options_.cursor) decoder_rendition_ = audio_only_rendition;
    if (options_.cursor != accepted.cursor) {
      lag_ = {};
      track_ends_ = {};
      has_decoder_state_ = false;
    }
    options_.cursor = accepted.cursor;
    connection_.mark_accepted(accepted.write_interval);
    connection_.set_lag_allowance(lag_.get_allowance());
    // The edge repeats a suspension that still lasts.
    auto end_suspension = lifetime_.guard_callback([this] {
      if (is_suspended_) handle_message(ChannelSuspension{});
    });
    if (handlers_.on_accepted) handlers_.on_accepted(accepted, connection_.get_address());
    end_suspension();
  }

  void handle_message(const UnitsLost& loss) { next_loss_ = loss; }
  void handle_message(const BundleCues& message) { cues_.handle_message(message); }
  void handle_message(const TimelineUpdate& message) { cues_.handle_message(message); }

  void handle_message(const ChannelSuspension& suspension) {
    is_suspended_ = !suspension.reason.empty();
    if (handlers_.on_suspension) handlers_.on_suspension(suspension);
  }

  void handle_message(const WatchEnded&) { finish(std::nullopt); }

  void reject_server(const std::string& cause) {
    handle_interruption({.code = ErrorCode::malformed_message,
                         .message = fmt::format("{}: {}", connection_.get_address(), cause)});
  }

  void handle_loss(const Error& cause, bool is_from_server) {
    if (!is_retryable(cause.code)) return finish(cause);
    if (is_from_server || connection_.is_accepted()) return handle_interruption(cause);
    connection_.retry_connection(cause);
    if (handlers_.on_unreachable) handlers_.on_unreachable(cause);
  }

  bool is_retryable(ErrorCode code) const {
    if (code == ErrorCode::unknown_channel) {
      return has_been_accepted_ ? connection_.get_failure_count() < max_unknown_channel_retry_count
                                : options_.wait_for_channel;
    }
    return code == ErrorCode::unavailable || code == ErrorCode::capacity_exhausted ||
           code == ErrorCode::too_slow;
  }

  void handle_interruption(const Error& cause) {
    connection_.retry_connection(cause);
    if (handlers_.on_interrupted) handlers_.on_interrupted(cause);
  }

  void finish(std::optional<Error> error) {
    connection_.close();
    if (const auto on_finished = std::move(handlers_.on_finished)) on_finished(std::move(error));
  }

  Runtime& runtime_;
  ViewerOptions options_;
  Handlers handlers_;
  ReconnectingConnection connection_;
  LagEstimator lag_;
  LossFilter losses_;
  CueReceiver cues_;
  /// The last delivered frame, packet and caption of the incarnation.
  std::array<TrackEnd, 3> track_ends_;
  /// By address, of the requests since the last acceptance.
  std::map<std::string, TrackTimestamps> requested_timestamps_;
  /// Of the current connection.
  BundleIndex next_index_ = 0;
  /// It is reported with the next bundle, so that only one connection does that.
  UnitsLost next_loss_;
  RenditionIndex connection_rendition_ = best_rendition;
  bool has_connection_delivered_ = false;
  /// Of the last delivered bundle.
  RenditionIndex rendition_ = best_rendition;
  /// What can continue at the cursor. Where the edge has chosen the cursor, only one rendition need have a
  /// keyframe.
  RenditionIndex decoder_rendition_ = best_rendition;
  bool has_decoder_state_ = false;
  bool has_been_accepted_ = false;
  bool is_suspended_ = false;
  Lifetime lifetime_;
};

Viewer::Viewer(Runtime& runtime, ViewerOptions options, Handlers handlers)
    : impl_(std::make_unique<Impl>(runtime, std::move(options), std::move(handlers))) {}
Viewer::~Viewer() = default;

void Viewer::set_addresses(std::vector<std::string> addresses) { impl_->set_addresses(std::move(addresses)); }
void Viewer::set_reading_paused(bool is_paused) { impl_->set_reading_paused(is_paused); }
std::optional<Cursor> Viewer::get_cursor() const { return impl_->get_cursor(); }
TrackTimestamps Viewer::get_last_timestamps() const { return impl_->get_last_timestamps(); }
RenditionIndex Viewer::get_rendition() const { return impl_->get_rendition(); }

}  // namespace tracksplit
