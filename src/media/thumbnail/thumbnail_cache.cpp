#include "media/thumbnail/thumbnail_cache.h"

#include <fmt/format.h>

#include "base/core/held_picture.h"
#include "media/thumbnail/jpeg_renderer.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {
namespace {

/// A paused video repeats its picture within this time.
constexpr Duration capture_timeout = held_picture_interval + 2s;
constexpr Duration error_max_age = 500ms;
constexpr Duration expiry_interval = 250ms;
constexpr size_t max_capture_count = 256;
constexpr size_t max_entry_count = 4096;
constexpr size_t max_handler_count = 1024;

Bytes render_thumbnail(const std::vector<Bytes>& frames) {
  const std::vector<std::span<const uint8_t>> spans(frames.begin(), frames.end());
  return Bytes::copy_from(load_jpeg_renderer().render_last_picture(spans));
}

}  // namespace

ThumbnailCache::ThumbnailCache(Runtime& runtime, Connector connect)
    : runtime_(runtime),
      connect_(std::move(connect)),
      timer_(runtime.create_timer([this] { expire_entries(); })) {}

void ThumbnailCache::get_thumbnail(const std::string& channel, Handler on_result) {
  auto item = entries_.find(channel);
  if (item != entries_.end() && item->second.result) {
    if (runtime_.now() < item->second.deadline) return on_result(*item->second.result);
    entries_.erase(std::exchange(item, entries_.end()));
  }
  const bool is_new = item == entries_.end();
  if (is_new ? capture_count_ >= max_capture_count || entries_.size() >= max_entry_count
             : item->second.handlers.size() >= max_handler_count)
    return on_result(Error{ErrorCode::unavailable, "too many requests are waiting for thumbnails"});
  if (entries_.empty()) timer_->start_at(runtime_.now() + expiry_interval);
  Entry& entry = entries_[channel];
  entry.handlers.push_back(std::move(on_result));
  if (is_new) start_capture(channel, entry);
}

void ThumbnailCache::start_capture(const std::string& channel, Entry& entry) {
  ++capture_count_;
  entry.deadline = runtime_.now() + capture_timeout;
  try {
    entry.connection = connect_();
  } catch (const std::system_error& error) {
    return finish_capture(entry, Error{ErrorCode::unavailable, error.what()});
  }
  entry.connection->set_handlers(
      {.on_frame = [this, &entry](const Frame& frame) { handle_frame(entry, frame); },
       .on_close =
           [this, &entry](const std::string& reason) {
             finish_capture(entry, Error{ErrorCode::unavailable, reason});
           }});
  entry.connection->send(WatchRequest{.channel = channel});
}

void ThumbnailCache::handle_frame(Entry& entry, const Frame& frame) {
  try {
    if (frame.type == Error::type) return finish_capture(entry, decode<Error>(frame.body));
    if (frame.type == WatchEnded::type)
      return finish_capture(entry, Error{ErrorCode::unknown_channel, "the stream has ended"});
    if (frame.type == WatchAccepted::type &&
        decode<WatchAccepted>(frame.body).format != MediaFormat::h264_aac)
      return finish_capture(entry, Error{ErrorCode::invalid_request, "the channel does not carry H.264"});
    if (frame.type == FeedDescription::type)
      entry.live_index = std::max<BundleIndex>(decode<FeedDescription>(frame.body).released_end, 1) - 1;
    if (frame.type == Bundle::type &&
        entry.collector.add_bundle(decode<Bundle>(frame.body), entry.live_index))
      finish_capture(entry, render_thumbnail(entry.collector.get_frames()));
  } catch (const std::runtime_error& error) {
    finish_capture(entry, Error{ErrorCode::unavailable, error.what()});
  }
}

void ThumbnailCache::finish_capture(Entry& entry, Result result) {
  --capture_count_;
  const std::vector<Handler> handlers = std::move(entry.handlers);
  const Duration age = std::holds_alternative<Error>(result) ? error_max_age : max_age;
  entry = {.deadline = runtime_.now() + age, .result = std::move(result)};
  for (const Handler& handler : handlers) handler(*entry.result);
}

void ThumbnailCache::expire_entries() {
  for (auto& [channel, entry] : entries_) {
    if (entry.result || runtime_.now() < entry.deadline) continue;
    finish_capture(
        entry, Error{ErrorCode::unavailable,
                     fmt::format("the channel has had no processed picture for {} s", capture_timeout / 1s)});
  }
  std::erase_if(entries_, [this](const auto& item) { return runtime_.now() >= item.second.deadline; });
  if (!entries_.empty()) timer_->start_at(runtime_.now() + expiry_interval);
}

}  // namespace tracksplit
