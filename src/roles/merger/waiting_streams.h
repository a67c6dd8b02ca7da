#pragma once

#include <algorithm>
#include <deque>

#include "adapters/links/link_pool.h"
#include "protocol/peer/replay_messages.h"

namespace tracksplit {

/// One input stream on one link.
struct InputRoute {
  Link* link = nullptr;
  StreamKey stream;

  /// Without `other_stream`, any stream of `other_link` matches.
  bool matches(const Link& other_link, const std::optional<StreamKey>& other_stream) const {
    return link == &other_link && stream == other_stream.value_or(stream);
  }
  void close(Error error) const { link->send(CloseStream{stream, std::move(error)}); }
};

/// The input streams that a leader has neither opened nor refused yet. A delayed one waits for a deadline,
/// and a deferred one for the end of a replay.
class WaitingStreams {
 public:
  struct DelayedStream {
    InputRoute route;
    OpenInput request;
    Instant deadline;
  };

  void delay_stream(Link& link, const OpenInput& request, Instant deadline) {
    delayed_.push_back({{&link, request.stream}, request, deadline});
  }
  bool has_delayed_stream() const { return !delayed_.empty(); }
  /// In the order of their requests.
  std::optional<DelayedStream> take_due_stream(Instant now) {
    if (delayed_.empty() || now < delayed_.front().deadline) return std::nullopt;
    DelayedStream stream = delayed_.front();
    delayed_.pop_front();
    return stream;
  }

  void defer_stream(const InputRoute& route, uint64_t session_id) {
    deferred_.push_back({route, session_id});
  }
  bool has_deferred_stream() const { return !deferred_.empty(); }
  bool has_other_deferred_session(uint64_t session_id) const {
    return std::ranges::any_of(deferred_,
                               [&](const auto& stream) { return stream.session_id != session_id; });
  }
  /// Lets their ingests open them again.
  void release_deferred_streams() {
    for (const DeferredStream& stream : std::exchange(deferred_, {}))
      stream.route.link->send(ReplayFinished{stream.route.stream});
  }

  /// See InputRoute::matches.
  void remove_streams(const Link& link, const std::optional<StreamKey>& stream) {
    const auto is_removed = [&](const auto& item) { return item.route.matches(link, stream); };
    std::erase_if(delayed_, is_removed);
    std::erase_if(deferred_, is_removed);
  }
  void refuse_streams(const Error& error) const {
    for (const DelayedStream& stream : delayed_) stream.route.close(error);
    for (const DeferredStream& stream : deferred_) stream.route.close(error);
  }

 private:
  struct DeferredStream {
    InputRoute route;
    uint64_t session_id = 0;
  };

  std::deque<DelayedStream> delayed_;
  std::vector<DeferredStream> deferred_;
};

}  // namespace tracksplit
