#include "bench/viewer_trace.h"

#include <fmt/format.h>

namespace tracksplit::bench {
namespace {

/// Beyond this, each event replaces the last one.
constexpr size_t max_event_count = 24;

}  // namespace

Viewer::Handlers ViewerTrace::wrap_handlers(Viewer::Handlers handlers,
                                            const std::function<Duration()>& get_time) {
  handlers.on_request = [this, get_time](const std::string& address) {
    add_event(get_time(), "request " + address);
  };
  handlers.on_heartbeat = [this, get_time] { add_event(get_time(), {}); };
  handlers.on_accepted = [this, get_time, handler = std::move(handlers.on_accepted)](
                             const WatchAccepted& accepted, const std::string& address) {
    add_event(get_time(), "accepted " + address);
    if (handler) handler(accepted, address);
  };
  for (auto* on_error : {&handlers.on_interrupted, &handlers.on_unreachable}) {
    *on_error = [this, get_time, handler = std::move(*on_error)](const Error& cause) {
      add_event(get_time(), cause.message);
      if (handler) handler(cause);
    };
  }
  return handlers;
}

void ViewerTrace::add_event(Duration time, std::string text) {
  if (events_.size() == max_event_count || (text.empty() && !events_.empty() && events_.back().text.empty()))
    events_.pop_back();
  events_.push_back({time, std::move(text)});
}

std::string ViewerTrace::format_events(Duration start) const {
  std::string result;
  for (const auto& [time, text] : events_) {
    result += fmt::format("{}{:+} {}", result.empty() ? "" : "; ", (time - start) / 1ms,
                          text.empty() ? "last heartbeat" : text);
  }
  return result;
}

}  // namespace tracksplit::bench
