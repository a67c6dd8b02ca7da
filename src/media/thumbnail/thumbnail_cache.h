#pragma once

#include <map>
#include <variant>

#include "base/net/runtime.h"
#include "media/thumbnail/picture_collector.h"

namespace tracksplit {

/// Makes a channel's thumbnail when it is asked for, by watching the channel until it has a picture.
/// Concurrent and later requests share it. One thread runs it.
class ThumbnailCache {
 public:
  /// With the picture's own age and a cache's max-age, a thumbnail is at most 5 s behind the viewers.
  static constexpr Duration max_age = 2s;

  /// A JPEG file, or why there is none.
  using Result = std::variant<Bytes, Error>;
  using Handler = std::function<void(const Result&)>;
  /// Opens a viewer connection that needs no token. It may throw std::system_error.
  using Connector = std::function<std::unique_ptr<Connection>()>;

  ThumbnailCache(Runtime& runtime, Connector connect);

  /// `on_result` runs once, possibly inside this call.
  void get_thumbnail(const std::string& channel, Handler on_result);

 private:
  struct Entry {
    /// Of the capture, and then of its result.
    Instant deadline;
    std::optional<Result> result;
    std::vector<Handler> handlers;
    std::unique_ptr<Connection> connection;
    BundleIndex live_index = 0;
    PictureCollector collector;
  };

  void start_capture(const std::string& channel, Entry& entry);
  void handle_frame(Entry& entry, const Frame& frame);
  void finish_capture(Entry& entry, Result result);
  void expire_entries();

  Runtime& runtime_;
  Connector connect_;
  std::map<std::string, Entry> entries_;
  size_t capture_count_ = 0;
  /// Runs while there are entries.
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
