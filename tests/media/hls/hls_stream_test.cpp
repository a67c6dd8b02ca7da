// Edges that start to package at different times must serve the same files.

#include <gmock/gmock.h>

#include <list>
#include <regex>

#include "known_issues/expected_failure.h"
#include "media/h264/renditions.h"
#include "media/hls/hls_resource.h"
#include "media/hls/test_bundles.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

/// HlsStreams that read one scripted channel with the incarnation 7.
class HlsStreamTest : public testing::Test {
 protected:
  struct Viewer {
    std::unique_ptr<Connection> connection;
    std::optional<BundleIndex> next_index;
    /// How many of the latest bundles its output has not released.
    size_t delay_count = 0;
  };

  /// `rendition_count` is zero for bundles that have only audio.
  void append_bundles(Duration duration, size_t rendition_count, Duration interval = 33ms) {
    const Duration end_time = next_time + duration;
    for (size_t index = 0; next_time < end_time; ++index, next_time += interval) {
      const Bundle& source = clip[index % clip.size()];
      Unit unit = rendition_count == 0 ? clip[1].audio.packets.at(0).unit : source.video.frames[0].unit;
      unit.timestamp = SourceTime(next_time);
      unit.duration_us = interval.count();
      std::string payload(unit.payload.as_text());
      for (size_t lower = 1; lower < rendition_count; ++lower)
        h264::append_rendition(payload, lower, small_clip[index % clip.size()].video.frames[0].unit.payload);
      unit.payload = Bytes::copy_from(payload);
      Bundle& bundle = bundles.emplace_back(Bundle{.index = bundles.size()});
      (rendition_count == 0 ? bundle.audio.packets : bundle.video.frames).push_back({unit, {{Term{1}, 1}}});
      // A merger keeps the last group of pictures for 10 s.
      if (rendition_count == 0 ? index * interval > 10s : unit.has_flag(unit_flags::keyframe))
        join_index = bundle.index;
    }
    release_bundles();
  }

  void release_bundles() {
    for (Viewer& viewer : viewers) {
      while (viewer.next_index && *viewer.next_index + viewer.delay_count < bundles.size())
        viewer.connection->send(bundles[(*viewer.next_index)++]);
    }
  }

  void accept_viewer(std::unique_ptr<Connection> connection) {
    Viewer& viewer = viewers.emplace_back(Viewer{std::move(connection)});
    const auto handle_request = [this, &viewer](const Frame& frame) {
      const Cursor cursor =
          decode<WatchRequest>(frame.body).cursor.value_or(Cursor{ChannelId{7}, join_index});
      if (cursor.next_bundle < first_retained_index)
        return viewer.connection->send(Error{ErrorCode::cursor_expired});
      viewer.connection->send(WatchAccepted{cursor, MediaFormat::h264_aac});
      description.released_end = bundles.size() - dub_delay_count;
      viewer.connection->send(description);
      viewer.delay_count = decode<WatchRequest>(frame.body).language == "es" ? dub_delay_count : 0;
      viewer.next_index = cursor.next_bundle;
      release_bundles();
    };
    viewer.connection->set_handlers({.on_frame = handle_request, .on_close = [&viewer](const std::string&) {
                                       viewer.next_index.reset();
                                     }});
  }

  /// Ends the output of `viewer` before bundle `end`, as at a lossy takeover.
  void cut_output(Viewer& viewer, BundleIndex end) {
    while (*viewer.next_index < end) viewer.connection->send(bundles[(*viewer.next_index)++]);
    viewer.next_index.reset();
    viewer.connection->send(WatchAccepted{{ChannelId{9}, 0}, MediaFormat::h264_aac});
  }

  HlsStream& start_stream() {
    HlsStream& stream =
        streams.emplace_back([this] { return host.connect("edge:1"); }, "news", [](const NamedRendition*) {});
    stream.start_packaging();
    return stream;
  }

  static std::optional<HttpResponse> get_response(const HlsStream& stream, const std::string& path) {
    HttpRequest request;
    request.set_target("/live/news/7/" + path);
    return get_hls_response(stream, HlsResource::parse_request(request).value());
  }

  /// Returns the status, which is zero if the request has to wait, and the body.
  static std::pair<unsigned, std::string> read_file(const HlsStream& stream, const std::string& path) {
    const HttpResponse response = get_response(stream, path).value_or(HttpResponse{.status = 0});
    std::string body;
    for (const Bytes& bytes : response.body) body += bytes.as_text();
    return {response.status, body};
  }

  static std::vector<std::string> list_files(const HlsStream& stream, const std::string& rendition_name) {
    const std::string playlist = read_file(stream, rendition_name + "/playlist.m3u8").second;
    const std::string listed = playlist.substr(0, playlist.find("#EXT-X-PRELOAD-HINT"));
    const std::regex pattern(R"((init|segment|part)-\d+\.\w+)");
    std::vector<std::string> paths;
    for (std::sregex_iterator match(listed.begin(), listed.end(), pattern); match != std::sregex_iterator();
         ++match)
      paths.push_back(rendition_name + "/" + match->str());
    return paths;
  }

  /// Starts another stream, and compares it with `expected`.
  void expect_same_files_on_cold_edge(const HlsStream& expected, const std::string& rendition_name) {
    const HlsStream& stream = start_stream();
    simulation.run_for(1s);
    const std::vector<std::string> paths = list_files(expected, rendition_name);
    ASSERT_GT(paths.size(), Rendition::listed_segment_count);
    for (const std::string& path : paths) {
      const auto file = read_file(stream, path);
      ASSERT_EQ(file.first, 200) << path;
      ASSERT_TRUE(file == read_file(expected, path)) << path;
    }
  }

  const HlsStream& start_warm_edge(size_t rendition_count) {
    append_bundles(4s, rendition_count);
    const HlsStream& stream = start_stream();
    simulation.run_for(1s);
    return stream;
  }

  /// Starts two streams, whose edges have received different parts of a log that is then cut.
  void end_edges_at_different_bundles(std::array<const HlsStream*, 2>& edges) {
    edges = {&start_warm_edge(1), &start_warm_edge(1)};
    std::vector<Viewer*> outputs;
    for (Viewer& viewer : viewers) {
      if (std::exchange(viewer.next_index, std::nullopt)) outputs.push_back(&viewer);
    }
    ASSERT_EQ(outputs.size(), 2);
    const BundleIndex released_end = bundles.size();
    append_bundles(3s, 1);
    for (const size_t index : {0, 1}) {
      outputs[index]->next_index = released_end;
      cut_ends[index] = released_end + 3 + 20 * index;
      cut_output(*outputs[index], cut_ends[index]);
    }
    simulation.run_for(1s);
  }

  const std::vector<Bundle> clip = generate_bundles(ClipDirectory(), 2, "-bf 0 -g 60");
  const std::vector<Bundle> small_clip = generate_bundles(ClipDirectory(), 2, "-bf 0 -g 60 -s 64x36");
  std::vector<Bundle> bundles;
  FeedDescription description{.cluster_id = 42, .languages = {"original"}, .source_language = "en"};
  size_t dub_delay_count = 0;
  std::array<BundleIndex, 2> cut_ends{};
  Duration next_time{};
  BundleIndex join_index = 0;
  BundleIndex first_retained_index = 0;
  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("edge");
  std::list<Viewer> viewers;
  std::unique_ptr<Listener> listener =
      host.listen("edge:1", [this](auto connection) { accept_viewer(std::move(connection)); });
  std::list<HlsStream> streams;
};

TEST_F(HlsStreamTest, EdgesAgreeWhileVideoIsAbsentAndAfterItReturns) {
  const HlsStream& warm = start_warm_edge(1);
  append_bundles(20s, 1);
  for (const Duration pause : {8s, 13s, 24s, 35s, 70s}) {
    SCOPED_TRACE(pause / 1s);
    append_bundles(pause, 0, 23ms);
    expect_same_files_on_cold_edge(warm, "video");
    append_bundles(12s, 1);
    expect_same_files_on_cold_edge(warm, "video");
    streams.erase(std::next(streams.begin()), streams.end());
  }
}

TEST_F(HlsStreamTest, EdgesAgreeOnAHeldPictureThatHasLeftTheRetention) {
  const HlsStream& warm = start_warm_edge(2);
  BundleVideo picture;
  for (const Bundle& bundle : std::span(bundles).subspan(join_index))
    picture.frames.emplace_back(bundle.video.frames[0]).unit.flags |= unit_flags::decode_only;
  const std::string header = list_files(warm, "video").front();
  for (size_t index = 0; index < 12; ++index) {
    append_bundles(6s, 0, 23ms);
    Bundle& bundle = bundles.emplace_back(bundles.back());
    ++bundle.index;
    bundle.audio.packets[0].unit.timestamp = SourceTime(std::exchange(next_time, next_time + 23ms));
    bundle.video = picture;
    join_index = bundle.index;
    first_retained_index = bundles.size() - std::min<size_t>(bundles.size(), 2000);
    for (const std::string name : {"video", "video-1"}) {
      if (index >= 3) expect_same_files_on_cold_edge(warm, name);
    }
    streams.erase(std::next(streams.begin()), streams.end());
  }
  // Black frames have another initialization section.
  EXPECT_EQ(list_files(warm, "video").front(), header);
  append_bundles(12s, 2);
  expect_same_files_on_cold_edge(warm, "video");
}

TEST_F(HlsStreamTest, ColdEdgeHasTheListedSegmentsAfterTheFrameRateFalls) {
  const HlsStream& warm = start_warm_edge(1);
  append_bundles(40s, 1, 8ms);
  append_bundles(3s, 1);
  for (const std::string name : {"video", "audio-original", "captions"})
    expect_same_files_on_cold_edge(warm, name);
}

TEST_F(HlsStreamTest, TakeoverEndsThePlaylist) {
  const HlsStream& stream = start_warm_edge(1);
  cut_output(viewers.back(), bundles.size());
  simulation.run_for(1s);
  const auto [status, playlist] = read_file(stream, "video/playlist.m3u8");
  EXPECT_EQ(status, 200);
  EXPECT_THAT(playlist, HasSubstr("#EXT-X-ENDLIST"));
}

/// The output "es" runs 12 s behind the original.
class DelayedOutputTest : public HlsStreamTest, public testing::WithParamInterface<bool> {
 protected:
  DelayedOutputTest() {
    description.languages = {"original", "es"};
    description.output_delays = {0s, 12s};
    dub_delay_count = 12s / 33ms;
  }

  /// Ends the outputs that have sent their last bundle, as an edge does.
  void end_outputs() {
    for (Viewer& viewer : viewers) {
      if (viewer.next_index != bundles.size()) continue;
      viewer.next_index.reset();
      const bool has_successor = GetParam();
      if (has_successor) {
        viewer.connection->send(WatchAccepted{{ChannelId{9}, 0}, MediaFormat::h264_aac});
        viewer.connection->send(Error{ErrorCode::channel_ended});
      } else {
        viewer.connection->send(WatchEnded{});
      }
      simulation.run_for(10ms);
      viewer.connection.reset();
    }
    simulation.run_for(10ms);
  }
};

TEST_P(DelayedOutputTest, PlaylistsContinueAfterTheEndOfTheEarlyOutput) {
  append_bundles(20s, 1);
  join_index = 0;
  std::vector<const HlsStream*> edges{&start_stream()};
  simulation.run_for(1s);
  while (dub_delay_count > 0) {
    if (edges.size() == 1 && dub_delay_count < 200) {
      edges.push_back(&start_stream());
      simulation.run_for(1s);
    }
    end_outputs();
    for (const HlsStream* edge : edges) {
      const auto [status, playlist] = read_file(*edge, "video/playlist.m3u8");
      ASSERT_EQ(status, 200) << playlist;
      ASSERT_THAT(playlist, testing::Not(HasSubstr("#EXT-X-ENDLIST")));
    }
    dub_delay_count -= std::min<size_t>(dub_delay_count, 30);
    for (Viewer& viewer : viewers) viewer.delay_count = std::min(viewer.delay_count, dub_delay_count);
    release_bundles();
  }
  end_outputs();
  for (const HlsStream* edge : edges) {
    for (const NamedRendition& named : edge->get_renditions()) {
      EXPECT_THAT(read_file(*edge, named.name + "/playlist.m3u8").second,
                  testing::EndsWith("#EXT-X-ENDLIST\n"));
      EXPECT_EQ(named.rendition.get_segments().back().parts.back().span.end,
                to_media_time(SourceTime(next_time)));
    }
  }
}

TEST_P(DelayedOutputTest, UndelayedStreamHasOnlyTheOriginalAndDoesNotWaitForTheDub) {
  append_bundles(20s, 1);
  const BundleIndex last_keyframe_index = std::exchange(join_index, 0);
  const HlsStream& full = start_stream();
  simulation.run_for(1s);
  join_index = last_keyframe_index;
  HlsStream& undelayed =
      streams.emplace_back([this] { return host.connect("edge:1"); }, "news", [](const NamedRendition*) {},
                           ChannelId::none, OutputSelection::undelayed);
  undelayed.start_packaging();
  simulation.run_for(1s);
  const auto get_lag = [this](const HlsStream& stream, const char* name) {
    return to_media_time(SourceTime(next_time)) -
           stream.find_rendition(name)->rendition.get_segments().back().parts.back().span.end;
  };
  for (const char* name : {"video", "audio-original"}) {
    EXPECT_GT(get_lag(full, name), 11s);
    EXPECT_LT(get_lag(undelayed, name), 500ms);
  }
  EXPECT_EQ(undelayed.find_rendition("audio-es"), nullptr);
  for (const char* path : {"index.m3u8", "7/video/playlist.m3u8"}) {
    HttpRequest request;
    request.set_target(std::string("/live/news/undelayed/") + path);
    const HlsResource resource = HlsResource::parse_request(request).value();
    EXPECT_EQ(resource.selection, OutputSelection::undelayed);
    EXPECT_EQ(get_hls_response(undelayed, resource).value().status, 200);
  }
}

INSTANTIATE_TEST_SUITE_P(HasSuccessor, DelayedOutputTest, testing::Bool());

// video.js depends on both.
TEST_F(HlsStreamTest, LivePlaylistEndsWithAPartAndTheFirstOneHintsAtItsHeader) {
  const HlsStream& stream = start_warm_edge(1);
  for (int index = 0; index < 150; ++index) {
    append_bundles(33ms, 1);
    simulation.run_for(10ms);
    const std::string first = read_file(stream, "video/playlist.m3u8").second;
    ASSERT_GT(first.rfind("#EXT-X-PART:"), first.rfind("#EXTINF")) << first;
    ASSERT_THAT(first, HasSubstr("TYPE=MAP,URI=\"" + list_files(stream, "video").front().substr(6)));
    const auto [status, later] = read_file(stream, "video/playlist.m3u8?_HLS_msn=4");
    ASSERT_EQ(status, 200);
    ASSERT_THAT(later, testing::Not(HasSubstr("TYPE=MAP")));
  }
}

TEST_F(HlsStreamTest, LongerBackfillStopsAtTheRetention) {
  append_bundles(40s, 1, 8ms);
  append_bundles(3s, 1);
  first_retained_index = bundles.size() - 1500;
  const HlsStream& stream = start_stream();
  simulation.run_for(1s);
  EXPECT_THAT(read_file(stream, "video/playlist.m3u8").second, HasSubstr("#EXTINF"));
  EXPECT_LT(viewers.size(), 10);
}

TEST_F(HlsStreamTest, FirstRequestForALowerVideoWaits) {
  append_bundles(10s, 3);
  const HlsStream& stream = start_stream();
  std::set<unsigned> statuses;
  ASSERT_TRUE(simulation.run_until(
      [&] { return *statuses.insert(read_file(stream, "video-2/playlist.m3u8").first).first == 200; }, 1s));
  EXPECT_THAT(statuses, testing::ElementsAre(0, 200));
  EXPECT_EQ(read_file(stream, "video-3/playlist.m3u8").first, 404);
}

TEST_F(HlsStreamTest, ColdEdgeServesALowerVideoThatHasEndedOrResumed) {
  const HlsStream& warm = start_warm_edge(3);
  append_bundles(40s, 1);
  expect_same_files_on_cold_edge(warm, "video-2");
  append_bundles(5s, 2);
  expect_same_files_on_cold_edge(warm, "video-2");
  append_bundles(5s, 3);
  expect_same_files_on_cold_edge(warm, "video-1");
  expect_same_files_on_cold_edge(warm, "video-2");
}

TEST_F(HlsStreamTest, StopEndsPublicPlaylistsAndRemovesTheirMediaAtOnce) {
  const HlsStream& stream = start_warm_edge(1);
  const std::string playlist = read_file(stream, "video/playlist.m3u8").second;
  const std::vector<std::string> paths = list_files(stream, "video");
  for (Viewer& viewer : viewers) viewer.connection->send(Error{ErrorCode::channel_ended});
  simulation.run_for(1s);
  const std::string last_playlist = read_file(stream, "video/playlist.m3u8").second;
  EXPECT_THAT(last_playlist, testing::EndsWith("#EXT-X-ENDLIST\n"));
  // Another edge may have received more of the open segment.
  EXPECT_EQ(last_playlist.rfind("#EXTINF"), playlist.rfind("#EXTINF"));
  ASSERT_FALSE(paths.empty());
  for (const std::string& path : paths) EXPECT_EQ(read_file(stream, path).first, 410) << path;
}

TEST_F(HlsStreamTest, CompleteSegmentsHoldAllBundlesBeforeATakeoverAndNoNameHasTwoContents) {
  std::array<const HlsStream*, 2> edges{};
  ASSERT_NO_FATAL_FAILURE(end_edges_at_different_bundles(edges));

  std::map<std::string, std::string> files;
  for (const HlsStream* edge : edges) {
    const Rendition::Segment& last = edge->get_renditions().front().rendition.get_segments().back();
    EXPECT_TRUE(last.is_complete);
    EXPECT_EQ(last.parts.back().span.end,
              get_media_span(bundles[cut_ends[edge == edges[0] ? 0 : 1] - 1])->end);
    EXPECT_THAT(read_file(*edge, "video/playlist.m3u8").second, testing::EndsWith("#EXT-X-ENDLIST\n"));
    for (const std::string& path : list_files(*edge, "video")) {
      const auto [status, body] = read_file(*edge, path);
      EXPECT_EQ(status, 200) << path;
      EXPECT_TRUE(files.try_emplace(path, body).first->second == body) << path;
    }
  }
}

TEST_F(HlsStreamTest, PlaylistAfterATakeoverStartsAtTheSameBundleOnAllEdges) {
  append_bundles(10s, 1);
  description.first_bundle = bundles.size();
  const Duration start_time = to_media_time(SourceTime(next_time));
  const HlsStream& warm = start_warm_edge(1);
  EXPECT_EQ(warm.get_renditions().front().rendition.get_segments().at(0).parts.front().span.start,
            start_time);
  append_bundles(4s, 1);
  expect_same_files_on_cold_edge(warm, "video");
  append_bundles(40s, 1);
  expect_same_files_on_cold_edge(warm, "video");
}

class MissingFileTest : public HlsStreamTest {
 protected:
  /// Returns the statuses with which `edge` answers for the video files that `listing_edge` lists.
  std::set<unsigned> list_statuses(const HlsStream& edge, const HlsStream& listing_edge) {
    std::set<unsigned> statuses;
    for (const std::string& path : list_files(listing_edge, "video"))
      statuses.insert(read_file(edge, path).first);
    return statuses;
  }

  std::array<const HlsStream*, 2> start_edges_with_short_retention() {
    const HlsStream& warm = start_warm_edge(1);
    append_bundles(30s, 1);
    first_retained_index = bundles.size() - 400;
    const HlsStream& cold = start_stream();
    simulation.run_for(1s);
    return {&warm, &cold};
  }
};

TEST_F(MissingFileTest, LastFilesOfAnotherEdgeAreRetryable) {
  std::array<const HlsStream*, 2> edges{};
  ASSERT_NO_FATAL_FAILURE(end_edges_at_different_bundles(edges));
  for (const size_t index : {0, 1})
    EXPECT_THAT(list_statuses(*edges[index], *edges[1 - index]), testing::IsSubsetOf({200U, 503U}));
  EXPECT_EQ(read_file(*edges[1], list_files(*edges[0], "video").at(1)).first, 200);
  EXPECT_EQ(read_file(*edges[0], "video/segment-999.m4s").first, 404);
}

TEST_F(MissingFileTest, OldestSegmentsOfAnotherEdgeAreRetryableUntilTheyExpire) {
  const auto [warm, cold] = start_edges_with_short_retention();
  EXPECT_THAT(list_statuses(*cold, *warm), testing::IsSubsetOf({200U, 503U}));
  const std::vector<std::string> paths = list_files(*warm, "video");
  EXPECT_EQ(read_file(*cold, paths.back()).first, 200);
  append_bundles(60s, 1);
  simulation.run_for(1s);
  EXPECT_EQ(read_file(*cold, paths.at(1)).first, 404);
}

TEST_F(MissingFileTest, EdgeHasTheLastFilesThatAnotherOneLists) {
  std::array<const HlsStream*, 2> edges{};
  ASSERT_NO_FATAL_FAILURE(end_edges_at_different_bundles(edges));
  const std::set<unsigned> statuses = list_statuses(*edges[1], *edges[0]);
  EXPECT_KNOWN_ISSUE(statuses == std::set{200U, 503U}) << "the other edge lacks files";
  EXPECT_THAT(statuses, testing::ElementsAre(200));
}

TEST_F(MissingFileTest, ColdEdgeHasTheListedSegmentsWithAShortRetention) {
  const auto [warm, cold] = start_edges_with_short_retention();
  const std::set<unsigned> statuses = list_statuses(*cold, *warm);
  EXPECT_KNOWN_ISSUE(statuses == std::set{200U, 503U}) << "the cold edge lacks files";
  EXPECT_THAT(statuses, testing::ElementsAre(200));
}

}  // namespace
}  // namespace tracksplit
