#pragma once

#include <fcntl.h>

#include <atomic>
#include <list>
#include <thread>

#include "base/net/frame_splitter.h"
#include "base/net/socket.h"
#include "protocol/client/cue_messages.h"
#include "protocol/peer/export_messages.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

/// Serves an ended broadcast with two outputs to exports, each connection on a thread of its own.
class FakeEdge {
 public:
  UniqueDescriptor connect() {
    std::array<int, 2> sockets{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), "socketpair");
    fcntl(sockets[1], F_SETFL, O_NONBLOCK);
    threads_.emplace_back([this, socket = UniqueDescriptor(sockets[0])] { serve_viewer(socket.get()); });
    return UniqueDescriptor(sockets[1]);
  }
  /// Call it before a change of the fields, once the viewers have closed their connections.
  void join_connections() { threads_.clear(); }

  std::vector<Bundle> bundles;
  BundleIndex first_retained_index = 0;
  /// Precedes the first bundle of each connection.
  std::optional<UnitsLost> initial_loss;
  /// This many connections get `archive_notice`, and then the bundles with their video withheld.
  std::atomic<int> unavailable_count = 0;
  ArchiveUnavailable archive_notice;
  /// Replaces WatchEnded.
  std::optional<Error> final_error;

 private:
  template <class Message>
  static bool send_message(int socket, const Message& message) {
    ByteQueue output;
    write_frame(output, message);
    return send_queue(socket, output) == 0;
  }

  static std::optional<WatchRequest> read_request(int socket) {
    std::array<uint8_t, 1024> buffer{};
    const ssize_t size = recv(socket, buffer.data(), buffer.size(), 0);
    if (size <= 0) return std::nullopt;
    FrameSplitter splitter;
    splitter.add_input(Bytes::copy_from(std::span(buffer.data(), size)));
    return decode<WatchRequest>(splitter.take_frame(buffer.size()).value().body);
  }

  void serve_viewer(int socket) {
    const std::optional<WatchRequest> request = read_request(socket);
    if (!request) return;
    Cursor cursor = request->cursor.value();
    if (cursor.next_bundle == latest_join_bundle) cursor.next_bundle = bundles.size() - 1;
    if (cursor.next_bundle < first_retained_index)
      return void(send_message(socket, Error{ErrorCode::cursor_expired}));
    const bool is_withheld = unavailable_count-- > 0;
    if (is_withheld) send_message(socket, archive_notice);
    send_message(socket, WatchAccepted{cursor, MediaFormat::h264_aac});
    send_message(socket, FeedDescription{.languages = {"original", "es"}, .source_language = "en"});
    if (initial_loss) send_message(socket, *initial_loss);
    TimelineState timeline{.unix_offset = std::chrono::years(50)};
    for (Bundle bundle : bundles) {
      if (bundle.index == cursor.next_bundle) send_message(socket, TimelineUpdate{timeline});
      for (const Cue& cue : bundle.cues) timeline.add_cue(cue);
      if (bundle.index < cursor.next_bundle) continue;
      if (!bundle.cues.empty()) send_message(socket, BundleCues{std::exchange(bundle.cues, {})});
      if (is_withheld) bundle.video.frames.back().unit.flags = unit_flags::fallback | unit_flags::withheld;
      if (!send_message(socket, bundle)) return;
    }
    final_error ? send_message(socket, *final_error) : send_message(socket, WatchEnded{});
  }

  std::list<std::jthread> threads_;
};

}  // namespace tracksplit
