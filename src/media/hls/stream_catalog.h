#pragma once

#include <map>

#include "media/hls/hls_stream.h"

namespace tracksplit {

/// The HLS streams of an edge, which its HTTP threads share. A channel is packaged from its first request
/// until nobody has asked for it for a while, or its retention has passed. Thread-safe.
class StreamCatalog {
 public:
  struct Entry {
    std::unique_ptr<HlsStream> stream;
    /// Bit n is set while HTTP thread n has waiting requests.
    std::atomic<uint64_t> waiting_threads = 0;
    /// Copies of the stream's state, so that a lookup never waits for packaging.
    std::atomic<ChannelId> incarnation = ChannelId::none;
    std::atomic<bool> is_finished = false;
    std::atomic<bool> has_failed = false;
    /// Guarded by the catalog's mutex.
    ChannelId requested_incarnation = ChannelId::none;
    /// It answers requests that name no incarnation.
    bool is_default = false;
    /// The stream has finished, and its retention has passed.
    bool is_expired = false;
    Instant start_time;
    Instant last_request_time;
  };
  /// With the channel's name.
  using Key = std::pair<std::string, OutputSelection>;
  /// Runs on the packaging thread. `rendition_name` is empty if the whole stream has changed.
  using ChangeHandler = std::function<void(const Entry&, const std::string& rendition_name)>;

  /// `runtime` is that of the packaging thread, which must not be running yet.
  StreamCatalog(Runtime& runtime, HlsStream::Connector connect, size_t max_stream_count,
                ChangeHandler on_change);

  /// Returns null at max_stream_count. An entry that has not failed or expired stays current while it is
  /// referenced.
  std::shared_ptr<Entry> get_entry(const Key& key, ChannelId incarnation, Instant now);
  /// Schedules the removal of the finished streams for whose incarnation `is_retained` returns false.
  void mark_expired_entries(const std::function<bool(const std::string& name, ChannelId)>& is_retained);
  void set_access_rules(AccessRules rules);
  /// Null until they have been set.
  std::shared_ptr<const AccessRules> get_access_rules() const;
  void set_other_edges(std::vector<std::string> http_addresses);
  std::vector<std::string> get_other_edges() const;

 private:
  std::shared_ptr<Entry> add_entry(const Key& key, ChannelId incarnation, Instant now);
  void expire_entries();

  Runtime& runtime_;
  const HlsStream::Connector connect_;
  const size_t max_stream_count_;
  const ChangeHandler on_change_;
  mutable std::mutex mutex_;
  /// By channel name, oldest entry first.
  std::multimap<Key, std::shared_ptr<Entry>> entries_;
  std::shared_ptr<const AccessRules> rules_;
  std::vector<std::string> other_edges_;
  PeriodicTimer expiry_timer_;
};

}  // namespace tracksplit
