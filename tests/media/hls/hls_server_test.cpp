#include "media/hls/hls_server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <list>

#include "base/net/socket.h"
#include "known_issues/expected_failure.h"
#include "media/hls/test_bundles.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

/// An HlsServer on a scripted edge with the one channel "news", which releases bundles on demand.
class HlsServerTest : public testing::Test {
 protected:
  void SetUp() override { server.set_access_rules({}); }

  struct Viewer {
    std::unique_ptr<Connection> connection;
    std::optional<BundleIndex> next_index;
    std::string language;
  };

  UniqueDescriptor send_request(const std::string& target, const std::string& header_lines = "") const {
    const SocketAddress address = resolve_address(server.get_address());
    UniqueDescriptor client(socket(address.storage.ss_family, SOCK_STREAM, 0));
    check_system_call(connect(client.get(), address.get(), address.size), "connect");
    const std::string request = "GET " + target + " HTTP/1.0\r\n" + header_lines + "\r\n";
    send(client.get(), request.data(), request.size(), MSG_NOSIGNAL);
    return client;
  }

  /// Returns what has arrived when the server closes the connection or `timeout` passes.
  std::string receive_response(const UniqueDescriptor& client, Duration timeout = 60s) {
    std::string response;
    const Instant deadline = loop.now() + timeout;
    const PeriodicTimer timer(loop, 1ms, [&] {
      std::array<char, 65536> buffer{};
      const ssize_t size = recv(client.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      response.append(buffer.data(), std::max<ssize_t>(size, 0));
      if (size == 0 || loop.now() > deadline) loop.stop();
    });
    loop.run();
    return response;
  }
  std::string fetch_url(const std::string& target) { return receive_response(send_request(target)); }

  void release_bundles(BundleIndex end) {
    released_end = end;
    for (Viewer& viewer : viewers) {
      while (viewer.next_index && *viewer.next_index < end) {
        Bundle bundle = bundles[(*viewer.next_index)++];
        bundle.audio.captions.push_back(
            {.unit = {.timestamp = bundle.video.frames[0].unit.timestamp,
                      .payload = Bytes::copy_from("text in " + viewer.language)}});
        viewer.connection->send(bundle);
      }
    }
  }

  void handle_request(Viewer& viewer, const WatchRequest& request) {
    if (request.channel != "news" || !is_retained)
      return viewer.connection->send(Error{ErrorCode::unknown_channel, "no channel"});
    Cursor cursor = request.cursor.value_or(Cursor{incarnation, latest_join_bundle});
    if (cursor.incarnation > incarnation)
      return viewer.connection->send(Error{ErrorCode::unknown_channel, "no incarnation"});
    if (cursor.next_bundle == latest_join_bundle) cursor.next_bundle = released_end / 60 * 60;
    if (cursor.next_bundle < first_retained_index)
      return viewer.connection->send(Error{ErrorCode::cursor_expired});
    viewer.connection->send(WatchAccepted{cursor, format});
    viewer.connection->send(FeedDescription{
        42, {"original", "es", "fr"}, "en", has_per_language_captions, released_end, source_caption_outputs});
    viewer.next_index = cursor.next_bundle;
    viewer.language = request.language;
    release_bundles(released_end);
  }

  void accept_viewer(std::unique_ptr<Connection> connection) {
    Viewer& viewer = viewers.emplace_back(Viewer{std::move(connection)});
    viewer.connection->set_handlers({.on_frame = [this, &viewer](const Frame& frame) {
      handle_request(viewer, decode<WatchRequest>(frame.body));
    }});
  }

  const std::vector<Bundle> bundles = generate_bundles(ClipDirectory(), 20, "-bf 0 -g 60");
  BundleIndex released_end = 500;
  BundleIndex first_retained_index = 0;
  ChannelId incarnation{7};
  MediaFormat format = MediaFormat::h264_aac;
  bool is_retained = true;
  bool has_per_language_captions = false;
  std::vector<std::string> source_caption_outputs;
  std::optional<WatchRequest> browser_request;
  EventLoop loop;
  std::list<Viewer> viewers;
  HlsServer server{
      loop,
      {.on_internal_viewer = [this](auto connection) { accept_viewer(std::move(connection)); },
       .on_browser = [this](auto, const WatchRequest& request, const auto&) { browser_request = request; },
       .is_retained = [this](const std::string&, ChannelId) { return is_retained; }},
      {.check_token =
           [](std::string_view, std::string_view token) {
             return token == "bad" ? TokenVerdict{"invalid token"}
                                   : TokenVerdict{.is_for_all_channels = token == "cdn-token"};
           },
       .check_session_token =
           [](const SessionScope& scope, std::string_view) {
             return scope.client_host == "127.0.0.1" && scope.incarnation == ChannelId{7}
                        ? TokenVerdict{}
                        : TokenVerdict{"invalid session"};
           },
       .max_stream_count = 3,
       .thread_count = 3}};
};

class HlsServerWithoutViewTest : public HlsServerTest {
 protected:
  void SetUp() override {}
};

TEST_F(HlsServerWithoutViewTest, AllowsNothingUntilItKnowsTheRevocations) {
  for (const std::string file : {"access", "index.m3u8", "7/video/playlist.m3u8"})
    EXPECT_THAT(fetch_url("/live/news/" + file), StartsWith("HTTP/1.1 503 "));
  server.set_access_rules({});
  EXPECT_THAT(fetch_url("/live/news/access"), StartsWith("HTTP/1.1 200 "));
}

TEST_F(HlsServerTest, PlaylistsCarryASessionTokenAsText) {
  EXPECT_THAT(fetch_url("/live/news/index.m3u8?token=secret"),
              testing::AllOf(HasSubstr("7/audio-fr/playlist.m3u8?session=" +
                                       derive_session_token("secret", {"news", incarnation, "127.0.0.1"})),
                             Not(HasSubstr("secret"))));
  EXPECT_THAT(fetch_url("/live/news/7/video/playlist.m3u8?session=first%22%0A"),
              HasSubstr("segment-6.m4s?cluster=42&session=first%22%0A\n"));
  EXPECT_THAT(fetch_url("/live/news/7/video/playlist.m3u8?session=second"), Not(HasSubstr("first")));
  EXPECT_THAT(fetch_url("/live/news/index.m3u8?session=first"), StartsWith("HTTP/1.1 403 "));
  EXPECT_THAT(fetch_url("/live/news/7/video/segment-6.m4s?token=bad"), StartsWith("HTTP/1.1 403 "));
}

TEST_F(HlsServerTest, ProtectedResponsesArePrivateAndNeverHoldTheTokenOfACdn) {
  for (const std::string path :
       {"/live/news/index.m3u8", "/live/news/7/video/playlist.m3u8", "/live/news/7/video/segment-6.m4s"}) {
    EXPECT_THAT(receive_response(send_request(path, "Authorization: bearer cdn-token\r\n")),
                testing::AllOf(StartsWith("HTTP/1.1 200 "), HasSubstr("\nCache-Control: private"),
                               HasSubstr("CDN-Cache-Control"), Not(HasSubstr("token"))));
    EXPECT_THAT(fetch_url(path + "?token=viewer"),
                testing::AllOf(HasSubstr("\nCache-Control: private"), Not(HasSubstr("CDN-Cache-Control"))));
    EXPECT_THAT(receive_response(send_request(path, "Authorization: Bearer viewer\r\n")),
                testing::AllOf(HasSubstr("\nCache-Control: private"), Not(HasSubstr("CDN-Cache-Control")),
                               Not(HasSubstr("X-Accel-Expires"))));
    EXPECT_THAT(fetch_url(path + "?token=cdn-token"), StartsWith("HTTP/1.1 403 "));
  }
}

TEST_F(HlsServerTest, CdnWithATokenForOneChannelInItsUrlPassesOnNoSession) {
  const std::string playlist = fetch_url("/live/news/index.m3u8?token=secret");
  ASSERT_THAT(playlist, StartsWith("HTTP/1.1 200 "));
  const std::string query = "?session=" + derive_session_token("secret", {"news", incarnation, "127.0.0.1"});
  EXPECT_KNOWN_ISSUE(playlist.find(query) != std::string::npos &&
                     fetch_url("/live/news/7/video/playlist.m3u8" + query).starts_with("HTTP/1.1 200 "))
      << "the playlist that the CDN shares has a usable session";
}

TEST_F(HlsServerTest, SessionTokenCanBeRevokedByItself) {
  const std::string path = "/live/news/7/video/playlist.m3u8?session=";
  const std::string leaked_token = derive_session_token("leaked", {"news", incarnation});
  const std::string other_token = derive_session_token("other", {"news", incarnation});
  ASSERT_THAT(fetch_url(path + leaked_token), StartsWith("HTTP/1.1 200 "));
  server.set_access_rules({{{BlockKind::credential, get_revocation_id(leaked_token)}}});
  EXPECT_THAT(fetch_url(path + leaked_token),
              testing::AllOf(StartsWith("HTTP/1.1 403 "), HasSubstr("revoked")));
  EXPECT_THAT(fetch_url(path + other_token), StartsWith("HTTP/1.1 200 "));
}

TEST_F(HlsServerTest, RequestWaitsNoLongerThanItPrefers) {
  const std::string path = "/live/news/7/video-2/playlist.m3u8?_HLS_msn=11&_HLS_part=2";
  ASSERT_THAT(fetch_url("/live/news/7/video/playlist.m3u8"), StartsWith("HTTP/1.1 200 "));
  const UniqueDescriptor default_request = send_request(path);
  EXPECT_THAT(receive_response(send_request(path, "Prefer: wait=1\r\n")), StartsWith("HTTP/1.1 504 "));
  release_bundles(504);
  EXPECT_THAT(receive_response(default_request), StartsWith("HTTP/1.1 200 "));
}

TEST_F(HlsServerTest, OnlyUrlsThatNameThisClusterAreImmutable) {
  const std::string path = "/live/news/7/video/segment-6.m4s";
  EXPECT_THAT(fetch_url(path + "?cluster=42"), HasSubstr("max-age=60, immutable\r"));
  EXPECT_THAT(fetch_url(path), HasSubstr("private, max-age=1\r"));
  EXPECT_THAT(fetch_url(path + "?cluster=41"), StartsWith("HTTP/1.1 404 "));
}

TEST_F(HlsServerTest, IndexDescribesTheStreamAndStartsInTheOriginalLanguage) {
  const std::string response = fetch_url("/live/news/index.m3u8");
  for (const char* expected :
       {R"(NAME="original",LANGUAGE="en",AUTOSELECT=YES,DEFAULT=YES)", R"(NAME="Captions",LANGUAGE="en")",
        R"(CHANNELS="1")", "AVERAGE-BANDWIDTH=[1-9][0-9]+,RESOLUTION=160x90,FRAME-RATE=30.000,",
        "\r\nDate: [A-Z][a-z]{2}, [0-9]{2} [A-Z][a-z]{2} [0-9]{4} [0-9:]{8} GMT\r"})
    EXPECT_THAT(response, testing::ContainsRegex(expected));
}

TEST_F(HlsServerTest, EachLanguageHasItsOwnCaptions) {
  has_per_language_captions = true;
  for (const std::string language : {"es", "fr"}) {
    EXPECT_THAT(
        fetch_url("/live/news/index.m3u8"),
        HasSubstr(fmt::format(R"(LANGUAGE="{0}",AUTOSELECT=YES,DEFAULT=NO,URI="7/captions-{0}/)", language)));
    EXPECT_THAT(fetch_url("/live/news/7/captions-" + language + "/segment-6.vtt"),
                HasSubstr("text in " + language));
  }
}

TEST_F(HlsServerTest, LanguagesWithoutSubtitlesShareTheCaptionsOfTheSource) {
  has_per_language_captions = true;
  source_caption_outputs = {"original", "fr"};
  const std::string index = fetch_url("/live/news/index.m3u8");
  EXPECT_THAT(index, HasSubstr(R"(LANGUAGE="en",AUTOSELECT=YES,DEFAULT=NO,URI="7/captions/)"));
  EXPECT_THAT(index, testing::Not(HasSubstr("captions-fr")));
  EXPECT_THAT(fetch_url("/live/news/7/captions/segment-6.vtt"), HasSubstr("text in original"));
  EXPECT_THAT(fetch_url("/live/news/7/captions-es/segment-6.vtt"), HasSubstr("text in es"));
}

TEST_F(HlsServerTest, StopRemovesEveryProtectedFileAtOnce) {
  ASSERT_THAT(fetch_url("/live/news/index.m3u8"), StartsWith("HTTP/1.1 200 "));
  ASSERT_THAT(fetch_url("/live/news/access"), StartsWith("HTTP/1.1 200 "));
  const UniqueDescriptor playlist = send_request("/live/news/7/video/playlist.m3u8?_HLS_msn=12");
  server.set_access_rules({{{BlockKind::channel, "news"}}, {incarnation}});
  for (const std::string file : {"index.m3u8", "7/video/playlist.m3u8", "7/video/segment-6.m4s"})
    EXPECT_THAT(fetch_url("/live/news/" + file), StartsWith("HTTP/1.1 410 "));
  EXPECT_THAT(fetch_url("/live/news/access"), StartsWith("HTTP/1.1 403 "));
  for (Viewer& viewer : viewers) viewer.connection->send(Error{ErrorCode::channel_ended});
  EXPECT_THAT(receive_response(playlist), StartsWith("HTTP/1.1 410 "));
  server.set_access_rules({.stopped_incarnations = {incarnation}});
  EXPECT_THAT(fetch_url("/live/news/7/video/segment-6.m4s"), StartsWith("HTTP/1.1 410 "));
}

TEST_F(HlsServerTest, StopOfAnEndedStreamOutlastsItsDirectoryEntry) {
  ASSERT_THAT(fetch_url("/live/news/7/video/segment-6.m4s"), StartsWith("HTTP/1.1 200 "));
  server.set_access_rules({.stopped_incarnations = {incarnation}});
  server.set_access_rules({});
  EXPECT_THAT(fetch_url("/live/news/7/video/segment-6.m4s"), StartsWith("HTTP/1.1 410 "));
}

TEST_F(HlsServerTest, RequestsKeepNoEndedStreamBeyondItsRetention) {
  const std::string segment_path = "/live/news/7/video/segment-6.m4s";
  ASSERT_THAT(fetch_url("/live/news/7/video/playlist.m3u8"), StartsWith("HTTP/1.1 200 "));
  const UniqueDescriptor reload = send_request("/live/news/7/video/playlist.m3u8?_HLS_msn=12");
  for (Viewer& viewer : viewers) viewer.connection->send(WatchEnded{});
  ASSERT_THAT(receive_response(reload), testing::EndsWith("#EXT-X-ENDLIST\n"));
  std::string response = fetch_url(segment_path);
  ASSERT_THAT(response, StartsWith("HTTP/1.1 200 "));
  is_retained = false;
  for (const Instant deadline = loop.now() + 60s;
       response.starts_with("HTTP/1.1 200 ") && loop.now() < deadline;)
    response = fetch_url(segment_path);
  EXPECT_THAT(response.substr(0, response.find('\r')), StartsWith("HTTP/1.1 404 "));
}

TEST_F(HlsServerTest, BlockingReloadAndHintedPartWaitForThePart) {
  ASSERT_THAT(fetch_url("/live/news/7/video/playlist.m3u8"),
              HasSubstr(R"(TYPE=PART,URI="part-26533333.m4s)"));
  const UniqueDescriptor playlist = send_request("/live/news/7/video/playlist.m3u8?_HLS_msn=11&_HLS_part=2");
  const UniqueDescriptor part = send_request("/live/news/7/video/part-26533333.m4s?cluster=42");
  EXPECT_EQ(receive_response(playlist, 50ms) + receive_response(part, 50ms), "");
  release_bundles(504);
  EXPECT_THAT(receive_response(playlist), HasSubstr(R"(TYPE=PART,URI="part-26800000.m4s)"));
  EXPECT_THAT(receive_response(part), testing::AllOf(HasSubstr("immutable"), HasSubstr("moof")));
}

TEST_F(HlsServerTest, BadRequestsAreRefusedAndNotCached) {
  const std::pair<const char*, const char*> cases[] = {
      {"/live/%3Cb%3E/index.m3u8", "404"},
      {"/live/news/8/video/playlist.m3u8", "404"},
      {"/live/news/7/audio-xx/playlist.m3u8", "404"},
      {"/live/news/7/video/part-1.m4s", "404"},
      {"/live/news/7/video/segment-99.m4s", "404"},
      {"/live/news/7/video/segment-1.vtt", "404"},
      {"/live/news/7/video/segment-x.m4s", "400"},
      {"/live/news/7/video/playlist.m3u8?_HLS_msn=99", "400"},
      {"/live/news/7/video/playlist.m3u8?_HLS_msn=11&_HLS_part=13", "400"},
      {"/live/news/7/video/playlist.m3u8?_HLS_part=1", "400"},
      {"/../CMakeLists.txt", "404"}};
  for (const auto& [target, status] : cases) {
    EXPECT_THAT(fetch_url(target),
                testing::AllOf(StartsWith(std::string("HTTP/1.1 ") + status), HasSubstr("no-store")))
        << target;
  }
}

TEST_F(HlsServerTest, LargeCookiesAreAcceptedOrRefusedWithCorsHeaders) {
  for (const auto& [size, status] : {std::pair(20'000, "HTTP/1.1 200"), {40'000, "HTTP/1.1 431"}}) {
    const std::string headers = "Connection: close\r\nCookie: name=" + std::string(size, 'x') + "\r\n";
    EXPECT_THAT(receive_response(send_request("/live/news/access", headers)),
                testing::AllOf(StartsWith(status), HasSubstr("Access-Control-Allow-Origin: *")));
  }
}

TEST_F(HlsServerTest, WebSocketIsHandedToTheEdgeWithItsRequest) {
  // The key and its answer are the example of RFC 6455.
  const std::string upgrade =
      "Upgrade: WebSocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n";
  EXPECT_THAT(fetch_url("/live/news/stream"), StartsWith("HTTP/1.1 400 "));
  for (const std::string query : {"incarnation=7", "incarnation=7&next_bundle=-1", "redirect_count=256"})
    EXPECT_THAT(receive_response(send_request("/live/news/stream?" + query, upgrade)),
                StartsWith("HTTP/1.1 400 "));
  ASSERT_FALSE(browser_request);

  EXPECT_THAT(
      receive_response(send_request(
          "/live/news/stream?language=fr&token=a%2Bb&incarnation=7&next_bundle=9&redirect_count=254",
          upgrade)),
      testing::AllOf(StartsWith("HTTP/1.1 101 "), HasSubstr("Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r")));
  EXPECT_EQ(encode_to_bytes(browser_request.value()),
            encode_to_bytes(WatchRequest{"news", "fr", "a+b", Cursor{ChannelId{7}, 9}, false, 254}));
}

TEST_F(HlsServerTest, UnknownChannelsDoNotUseUpTheStreamLimit) {
  for (const std::string name : {"a", "b", "c", "d"}) {
    EXPECT_THAT(fetch_url("/live/" + name + "/index.m3u8"), StartsWith("HTTP/1.1 404 "));
  }
  EXPECT_THAT(fetch_url("/live/news/index.m3u8"), StartsWith("HTTP/1.1 200 "));
}

TEST_F(HlsServerTest, SyntheticChannelIsRefused) {
  format = MediaFormat::synthetic;
  EXPECT_THAT(fetch_url("/live/news/index.m3u8"), StartsWith("HTTP/1.1 415 "));
}

TEST_F(HlsServerTest, ShortRetentionShortensThePlaylist) {
  first_retained_index = 100;
  EXPECT_THAT(fetch_url("/live/news/7/video/playlist.m3u8"), HasSubstr("#EXT-X-MEDIA-SEQUENCE:9\n"));
}

TEST_F(HlsServerTest, TakeoverPublishesNoShorterVersionOfAFile) {
  std::map<std::string, std::string> playlists;
  for (const std::string name : {"video", "audio-es", "captions"})
    playlists[name] = fetch_url("/live/news/7/" + name + "/playlist.m3u8");
  const UniqueDescriptor reload = send_request("/live/news/7/video/playlist.m3u8?_HLS_msn=12");
  for (Viewer& viewer : viewers) viewer.connection->send(WatchAccepted{{ChannelId{9}, 0}, format});
  ASSERT_THAT(receive_response(reload), testing::EndsWith("#EXT-X-ENDLIST\n"));
  const auto get_part_name = [](const std::string& playlist, const char* tag) {
    const size_t start = playlist.find("part-", playlist.rfind(tag));
    return playlist.substr(start, playlist.find('?', start) - start);
  };
  for (const auto& [name, playlist] : playlists) {
    const std::string directory = "/live/news/7/" + name + "/";
    const std::string last_name = get_part_name(fetch_url(directory + "playlist.m3u8"), "#EXT-X-PART:");
    EXPECT_NE(last_name, get_part_name(playlist, "#EXT-X-PART:"));
    EXPECT_THAT(fetch_url(directory + last_name), StartsWith("HTTP/1.1 200 "));
    EXPECT_THAT(fetch_url(directory + get_part_name(playlist, "#EXT-X-PRELOAD-HINT:TYPE=PART")),
                StartsWith("HTTP/1.1 503 "));
  }
  EXPECT_THAT(fetch_url("/live/news/7/video/segment-11.m4s"), StartsWith("HTTP/1.1 503 "));
}

TEST_F(HlsServerTest, NewIncarnationEndsThePlaylistsAndGetsItsOwn) {
  ASSERT_THAT(fetch_url("/live/news/index.m3u8"), HasSubstr("\n7/video/"));
  const UniqueDescriptor playlist = send_request("/live/news/7/video/playlist.m3u8?_HLS_msn=12");
  EXPECT_EQ(receive_response(playlist, 1100ms), "");
  incarnation = ChannelId{9};
  for (Viewer& viewer : viewers) viewer.connection->send(WatchAccepted{{incarnation, 0}, format});
  const std::string text = receive_response(playlist);
  ASSERT_THAT(text, testing::EndsWith("#EXT-X-ENDLIST\n"));
  EXPECT_THAT(fetch_url("/live/news/index.m3u8"), HasSubstr("\n9/video/"));
  const size_t start = text.rfind("segment-");
  EXPECT_THAT(fetch_url("/live/news/7/video/" + text.substr(start, text.find('\n', start) - start)),
              StartsWith("HTTP/1.1 200 "));
}

TEST_F(HlsServerTest, EarlierIncarnationIsPackagedOnRequestAndNeverListedInTheIndex) {
  incarnation = ChannelId{9};
  EXPECT_THAT(fetch_url("/live/news/7/video/playlist.m3u8"), StartsWith("HTTP/1.1 200 "));
  EXPECT_THAT(fetch_url("/live/news/index.m3u8"), HasSubstr("\n9/video/"));
  EXPECT_THAT(fetch_url("/live/news/7/video/segment-6.m4s"), StartsWith("HTTP/1.1 200 "));
}

}  // namespace
}  // namespace tracksplit
