#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/viewer.h"

namespace tracksplit::bench {

/// What one viewer's connections have done since its last frame, which explains a gap or a slow join.
class ViewerTrace {
 public:
  /// Returns handlers that record their events here, and then call `handlers`. `get_time` is the scenario's
  /// clock.
  Viewer::Handlers wrap_handlers(Viewer::Handlers handlers, const std::function<Duration()>& get_time);
  void clear() { events_.clear(); }
  /// Such as "+95 request b:9002; +140 accepted b:9002", with milliseconds since `start`.
  std::string format_events(Duration start) const;

 private:
  struct Event {
    Duration time{};
    /// Empty for a run of heartbeats, which ends at `time`.
    std::string text;
  };

  void add_event(Duration time, std::string text);

  std::vector<Event> events_;
};

}  // namespace tracksplit::bench
