#pragma once

#include <gmock/gmock.h>

#include <list>
#include <set>

#include "media/gateway/clip/ffmpeg_process.h"
#include "media/gateway/clip/flash_and_beep.h"
#include "media/gateway/media_gateway.h"
#include "protocol/client/backup_messages.h"

namespace tracksplit {

/// ffmpeg publishes through a real gateway to an ingest that records and acknowledges everything.
class MediaGatewayTest : public testing::Test {
 protected:
  void handle_message(Connection& connection, const PublishRequest& message) {
    request = message;
    session_ids.insert(message.session.id);
    if (!reservation) reservation = message.channel;
    if (is_occupied) return connection.send(PublishWaiting{});
    refusal ? connection.send(*refusal) : connection.send(PublishAccepted{ChannelId{1}, progress});
  }
  void handle_message(Connection& connection, const PublishUnit& message) {
    const Unit& unit = message.unit;
    if (unit.sequence == progress.next_sequence[unit.source]) units[unit.source].push_back(unit);
    progress.next_sequence[unit.source] = units[unit.source].size();
    if (is_first_frame_late && unit.source == Source::video && unit.sequence == 0)
      progress.rejected = {
          {.source = Source::video, .reason = RejectReason::late, .first_sequence = 0, .end_sequence = 1}};
    if (!is_stalled) connection.send(PublishAck{progress});
    progress.rejected.clear();
  }
  void handle_message(Connection& connection, const PublishEnd&) {
    if (is_stalled) return;
    progress.is_ended = true;
    connection.send(PublishAck{progress});
  }

  void accept_connection(std::unique_ptr<Connection> accepted) {
    Connection& connection = *connections.emplace_back(std::move(accepted));
    connection.set_handlers({.on_frame = [this, &connection](const Frame& frame) {
      dispatch_frame<PublishRequest, PublishUnit, PublishEnd>(
          frame, [&](const auto& message) { handle_message(connection, message); });
    }});
  }

  bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop.now() + 120s;
    const PeriodicTimer timer(loop, 50ms, [&] {
      for (const auto& connection : connections)
        is_takeover_delayed ? connection->send(PublishDelayed{}) : connection->send(Heartbeat{});
      if (condition() || loop.now() > deadline) loop.stop();
    });
    loop.run();
    return condition();
  }

  /// Returns what ffmpeg printed.
  std::string publish_clip(const ClipOptions& clip, const std::string& url) {
    FfmpegProcess encoder(format_clip_arguments(clip, url));
    return run_until([&] { return !encoder.is_running(); }) ? encoder.get_errors() : "timeout";
  }

  MediaGateway& get_gateway() { return gateway ? *gateway : gateway.emplace(options); }
  std::string get_rtmp_url(const std::string& name = "news") {
    return "rtmp://" + get_gateway().get_rtmp_address() + "/live/" + name;
  }
  std::string get_srt_url(const std::string& name = "news") {
    return "srt://" + get_gateway().get_srt_address() + "?linger=5&latency=1000000&streamid=" + name;
  }

  EventLoop loop;
  std::list<std::unique_ptr<Connection>> connections;
  std::unique_ptr<Listener> listener =
      loop.listen("127.0.0.1:0", [this](auto accepted) { accept_connection(std::move(accepted)); });
  /// A test may change them before its first URL.
  MediaGatewayOptions options{
      .rtmp_listen_address = "127.0.0.1:0",
      .srt_listen_address = "127.0.0.1:0",
      .ingest_address = listener->get_address(),
      .conversion_cores = 8,
      .update_reservation =
          [this](const PublishRequest& raised, ChannelId incarnation, const ReservationHandler& on_result) {
            loop.post([this, raised, incarnation, on_result] {
              if (incarnation != ChannelId::none && can_raise) reservation = raised.channel;
              on_result({reservation, revocation, max_megapixels_per_second, max_kbps});
            });
          },
      .on_refusal =
          [this](const std::string& channel, RefusalCause cause) {
            loop.post([this, channel, cause] { reported_refusals.push_back({channel, cause}); });
          }};
  std::optional<MediaGateway> gateway;
  std::optional<ChannelRequest> reservation;
  std::optional<std::string> revocation;
  std::vector<PublisherRefusal> reported_refusals;
  uint32_t max_megapixels_per_second = 0;
  PerSource<uint32_t> max_kbps{UINT32_MAX, UINT32_MAX};
  bool can_raise = true;
  /// Nothing is acknowledged.
  bool is_stalled = false;
  bool is_first_frame_late = false;
  /// Another publisher has the channel.
  bool is_occupied = false;
  bool is_takeover_delayed = false;
  std::optional<Error> refusal;
  PublishRequest request;
  std::set<uint64_t> session_ids;
  PublishProgress progress;
  PerSource<std::vector<Unit>> units;
};

}  // namespace tracksplit
