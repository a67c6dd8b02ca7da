#include "media/recording/recording_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <regex>

#include "base/net/loop_thread.h"
#include "media/hls/hls_resource.h"
#include "media/recording/recording_playlist.h"
#include "media/recording/slot_cache.h"

namespace tracksplit {
namespace {

constexpr size_t thread_count = 32;
constexpr size_t max_pending_count = 2048;
constexpr size_t max_access_count = 1024;
constexpr size_t max_index_count = 256;
constexpr size_t max_file_count = 256;
constexpr Duration access_lifetime = 1s;
constexpr Duration query_timeout = 500ms;
/// Covers a coordinator's failover, or this edge's registration after a pause.
constexpr Duration failover_timeout = 3s;
constexpr Duration index_lifetime = 500ms;
constexpr Duration warning_interval = 10s;
constexpr std::string_view whole_playlist_name = "playlist.m3u8";
constexpr std::string_view window_playlist_name = "dvr.m3u8";

/// Replaces each "RENDITION/playlist.m3u8" by `prefix` + "RENDITION/" + `file_name`.
std::string rewrite_uris(std::string text, std::string_view prefix, std::string_view file_name) {
  for (size_t end = text.size(); (end = text.rfind(whole_playlist_name, end)) != std::string::npos;) {
    text.replace(end, whole_playlist_name.size(), file_name);
    end = text.find_last_of("\"\n", end);
    text.insert(end + 1, prefix);
  }
  return text;
}

/// Tells the bundled player how far it can seek, so that it needs no media playlist before a viewer does.
std::string add_range(const IndexEntry& entry, Duration window, std::string playlist) {
  const Duration end = entry.summary.duration;
  return playlist.insert(
      playlist.find("#EXT-X-MEDIA:"),
      fmt::format("#EXT-X-SESSION-DATA:DATA-ID=\"tracksplit.{}\",VALUE=\"{:.3f} {:.3f}\"\n",
                  entry.is_ended ? "replay" : "dvr", to_seconds(end),
                  to_seconds(entry.is_ended ? end : window)));
}

bool is_media_path(const std::string& path) {
  static const std::regex pattern(
      R"([\w-]{1,64}/(init-\d{1,10}\.mp4|segment-\d{1,19}-[0-9a-f]{8}\.(m4s|vtt)))");
  return path.size() < 128 && std::regex_match(path, pattern);
}

}  // namespace

class RecordingServer::Impl {
 public:
  Impl(const ObjectStores& stores, std::function<void(const FindRecording&)> send_query)
      : stores_(stores), send_query_(std::move(send_query)) {}

  void read_resource(RecordedResource resource, std::function<void(Result)> on_result) {
    if (pending_count_ >= max_pending_count)
      return on_result(make_text_response(503, "too many requests for recordings are waiting"));
    ++pending_count_;
    boost::asio::post(threads_, [this, resource = std::move(resource), on_result = std::move(on_result)] {
      thread_local std::once_flag priority_flag;
      std::call_once(priority_flag, LoopThread::lower_thread_priority);
      on_result(try_read_resource(resource));
      --pending_count_;
    });
  }

  void handle_reply(const FindRecordingReply& reply) {
    const std::lock_guard lock(mutex_);
    silence_start_time_.reset();
    if (auto query = queries_.extract(reply.serial)) query.mapped().set_value(reply.access);
  }

  void stop() {
    threads_.stop();
    threads_.join();
  }

 private:
  struct CachedAccess {
    Instant expiry_time = Instant::min();
    bool is_known = false;
    std::optional<RecordingAccess> access;
  };
  struct CachedIndex {
    Instant expiry_time = Instant::min();
    RecordingIndex index;
    /// By track name and window.
    std::map<std::pair<std::string, std::optional<Duration>>, Bytes> playlists;
  };

  Result try_read_resource(const RecordedResource& resource) {
    try {
      const CachedAccess cached = get_access(resource);
      if (!cached.is_known) return make_text_response(503, "no coordinator has named the recording");
      const std::optional<RecordingAccess>& access = cached.access;
      if (access && access->is_stopped) return make_text_response(410, stopped_channel_message);
      if (!access || (!access->has_replay && access->dvr_window == 0s))
        return make_text_response(404, "the channel has no such recording that viewers may play");
      return read_recording(resource, *access);
    } catch (const std::runtime_error& error) {
      const std::lock_guard lock(mutex_);
      if (read_monotonic_clock() >= next_warning_time_) {
        next_warning_time_ = read_monotonic_clock() + warning_interval;
        spdlog::warn("cannot read a recording: error={:?}", std::string_view(error.what()));
      }
      return make_text_response(503, "the recording's store has failed");
    }
  }

  /// Without a coordinator, the last answer stays valid. The edge knows the stops by itself.
  CachedAccess get_access(const RecordedResource& resource) {
    const auto slot = accesses_.get_slot({resource.channel, resource.incarnation});
    const std::lock_guard slot_lock(slot->mutex);
    CachedAccess& cached = slot->value;
    if (read_monotonic_clock() < cached.expiry_time) return cached;
    std::unique_lock lock(mutex_);
    const uint64_t serial = ++last_serial_;
    std::future<std::optional<RecordingAccess>> reply = queries_[serial].get_future();
    if (!silence_start_time_) silence_start_time_ = read_monotonic_clock();
    // In a longer outage, the repetitions would hold the threads that known recordings need.
    const Instant retry_deadline = *silence_start_time_ + failover_timeout;
    lock.unlock();
    do {
      send_query_({serial, resource.channel, resource.incarnation});
      if (reply.wait_for(query_timeout) == std::future_status::ready)
        cached = {.is_known = true, .access = reply.get()};
    } while (!cached.is_known && read_monotonic_clock() < retry_deadline);
    cached.expiry_time = read_monotonic_clock() + access_lifetime;
    lock.lock();
    queries_.erase(serial);
    return cached;
  }

  Result read_recording(const RecordedResource& resource, const RecordingAccess& access) {
    const RecordingDirectory directory(stores_, access.location);
    const auto slot = indexes_.get_slot(access.location);
    std::unique_lock lock(slot->mutex);
    CachedIndex& cached = slot->value;
    refresh_index(directory, cached);
    const IndexEntry* last = cached.index.chunks.empty() ? nullptr : cached.index.chunks.back().get();
    if (last == nullptr || last->multivariant_playlist.empty())
      return make_text_response(404, "the recording has no segment yet");
    if (last->is_ended && !access.has_replay) return make_text_response(404, "the show has no replay");
    if (!last->is_ended && (access.dvr_window == 0s || resource.is_replay_only))
      return make_text_response(404, "the recording has not ended yet");
    std::optional<Bytes> content;
    if (resource.file_name.ends_with(".m3u8")) {
      content = get_playlist(resource, access, cached);
    } else {
      lock.unlock();
      content =
          get_media_file(directory, access.location, resource.rendition_name + '/' + resource.file_name);
    }
    if (!content) return make_text_response(404, "no such file");
    return RecordedFile{access.incarnation, *std::move(content)};
  }

  std::optional<Bytes> get_media_file(const RecordingDirectory& directory, const RecordingLocation& location,
                                      const std::string& path) {
    if (!is_media_path(path)) return std::nullopt;
    const auto slot = files_.get_slot({location, path});
    const std::lock_guard lock(slot->mutex);
    if (!slot->value) slot->value = directory.read_file(path);
    return slot->value;
  }

  static void refresh_index(const RecordingDirectory& directory, CachedIndex& cached) {
    if (read_monotonic_clock() < cached.expiry_time) return;
    RecordingIndex index = directory.read_index(cached.index);
    if (index.entry_count != cached.index.entry_count) cached.playlists.clear();
    const bool is_ended = !index.chunks.empty() && index.chunks.back()->is_ended;
    cached.expiry_time = is_ended ? Instant::max() : read_monotonic_clock() + index_lifetime;
    cached.index = std::move(index);
  }

  // The window has a URL of its own, so that a viewer's playlist does not grow backwards at the end.
  static std::optional<Bytes> get_playlist(const RecordedResource& resource, const RecordingAccess& access,
                                           CachedIndex& cached) {
    const IndexEntry& last = *cached.index.chunks.back();
    if (resource.rendition_name.empty()) {
      const std::string prefix = resource.incarnation == ChannelId::none
                                     ? fmt::format("recordings/{}/", to_integer(access.incarnation))
                                     : "";
      return Bytes::copy_from(
          add_range(last, access.dvr_window,
                    rewrite_uris(last.multivariant_playlist, prefix,
                                 last.is_ended ? whole_playlist_name : window_playlist_name)));
    }
    const bool has_window = resource.file_name == window_playlist_name;
    if (!has_window && (resource.file_name != whole_playlist_name || !last.is_ended)) return std::nullopt;
    const std::pair key(resource.rendition_name,
                        has_window ? std::optional(access.dvr_window) : std::nullopt);
    if (const auto known = cached.playlists.find(key); known != cached.playlists.end()) return known->second;
    const std::optional<std::string> text = write_recorded_playlist(cached.index, key.first, key.second);
    if (!text) return std::nullopt;
    return cached.playlists[key] = Bytes::copy_from(*text);
  }

  const ObjectStores& stores_;
  const std::function<void(const FindRecording&)> send_query_;
  SlotCache<std::pair<std::string, ChannelId>, CachedAccess> accesses_{max_access_count};
  SlotCache<RecordingLocation, CachedIndex> indexes_{max_index_count};
  SlotCache<std::pair<RecordingLocation, std::string>, std::optional<Bytes>> files_{max_file_count};
  std::atomic<size_t> pending_count_ = 0;
  /// Guards the next four.
  std::mutex mutex_;
  std::map<uint64_t, std::promise<std::optional<RecordingAccess>>> queries_;
  uint64_t last_serial_ = 0;
  /// Of the first query since the last reply.
  std::optional<Instant> silence_start_time_;
  Instant next_warning_time_ = Instant::min();
  boost::asio::thread_pool threads_{thread_count};
};

RecordingServer::RecordingServer(const ObjectStores& stores,
                                 std::function<void(const FindRecording&)> send_query)
    : impl_(std::make_unique<Impl>(stores, std::move(send_query))) {}

RecordingServer::~RecordingServer() = default;

void RecordingServer::read_resource(RecordedResource resource, std::function<void(Result)> on_result) {
  impl_->read_resource(std::move(resource), std::move(on_result));
}

void RecordingServer::handle_reply(const FindRecordingReply& reply) { impl_->handle_reply(reply); }

void RecordingServer::stop() { impl_->stop(); }

}  // namespace tracksplit
