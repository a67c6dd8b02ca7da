#include <fmt/format.h>

#include "base/core/channel_settings.h"
#include "roles/coordinator/shows/show_fixture.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

constexpr const char* shop_show = R"({"languages": ["es"], "playout_delay_ms": 3000, "priority": 7,
    "blur": "off", "glossary": ["AquaPure"], "parameters": {"video": {"overlay_text": "29,99"}}})";

TEST_F(ShowTest, ReservesNothingAndChangesNoViewUntilItsPublisherArrives) {
  const auto update_count = std::make_shared<int>(0);
  simulation_.get_network().add_frame_observer(
      [=](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
        *update_count += frame.type == DirectoryUpdate::type ? 1 : 0;
      });
  const AdminResult result = put_show("shop", shop_show);
  ASSERT_EQ(result.outcome, AdminOutcome::ok) << result.body;
  EXPECT_EQ(result.body["pipeline"], "media");
  EXPECT_EQ(result.body["state"], "idle");
  simulation_.run_for(2min);
  EXPECT_EQ(*update_count, 0);
  EXPECT_EQ(get_status()["pools"]["video"]["reserved_track_count"], 0);
  EXPECT_EQ(get_show("shop").body, result.body);
  EXPECT_EQ(put_show("shop", result.body.dump()).body, result.body);
}

TEST_F(ShowTest, EveryBroadcastStartsWithItsSettingsAlsoAfterFailovers) {
  put_show("shop", shop_show);
  for (const auto& interrupt_coordinators : std::vector<std::function<void()>>{
           [] {}, [this] { replace_leader(); }, [this] { restart_coordinators(); }}) {
    interrupt_coordinators();
    const ChannelId id = start_broadcast(make_media_request("shop"));
    EXPECT_EQ(get_effective_settings(get_entry(id).config.value()), (ChannelSettings{"media", {"es"}, 3s}));
    EXPECT_EQ(get_entry(id).priority, 7);
    EXPECT_EQ(get_parameters(id, "video"), (json{{"blur", "off"}, {"overlay_text", "29,99"}}));
    EXPECT_EQ(get_parameters(id, "translate.es")["glossary"], json{"AquaPure"});
    EXPECT_EQ(get_show("shop").body["state"], "live");
    EXPECT_EQ(get_show("shop").body["pending"], json::array());
    EXPECT_EQ(start_broadcast(make_media_request("shop")), id);
    end_broadcast("shop");
  }
}

TEST_F(ShowTest, PublisherCannotLoosenIt) {
  PipelineConfig unblurred = make_media_pipeline();
  unblurred.name = "unblurred";
  unblurred.stages.front().config = {.kind = "logo"};
  policy_.pipelines.insert(policy_.pipelines.begin(), unblurred);
  restart_coordinators();
  put_show("shop", R"({"languages": ["es"], "playout_delay_ms": 3000})");
  for (const auto& [requested_delay, expected_delay] : {std::pair(1s, 3s), {5s, 5s}}) {
    ChannelRequest request = make_media_request("shop");
    set_requested_settings(request, {"unblurred", {"fr"}, requested_delay});
    const ChannelConfig config = get_entry(start_broadcast(request)).config.value();
    EXPECT_EQ(get_effective_settings(config), (ChannelSettings{"media", {"es"}, expected_delay}));
    end_broadcast("shop");
  }
  EXPECT_THAT(std::get<Error>(open_channel(make_request("shop"))).message, HasSubstr("takes format"));
  EXPECT_EQ(execute_request({AdminAction::create_channel, "shop", make_request("shop")}),
            AdminOutcome::conflict);
}

TEST_F(ShowTest, DeletionLeavesTheRunningBroadcastAndNothingElse) {
  put_show("shop", shop_show);
  const ChannelId id = start_broadcast(make_media_request("shop"));
  EXPECT_EQ(send_request({ResourceKind::show, ResourceMethod::remove, "shop"}).outcome, AdminOutcome::ok);
  replace_leader();
  EXPECT_EQ(get_show("shop").outcome, AdminOutcome::not_found);
  EXPECT_EQ(patch_show("shop", "{}").outcome, AdminOutcome::not_found);
  EXPECT_EQ(get_parameters(id, "video")["blur"], "off");
  end_broadcast("shop");
  const ChannelId next_id = start_broadcast(make_media_request("shop"));
  EXPECT_EQ(get_parameters(next_id, "video"), json::object());
  EXPECT_EQ(get_entry(next_id).config.value().request.playout_delay, 0s);
}

TEST_F(ShowTest, LiveChangeIsAppliedBeforeItsReplyOrReportedAsPending) {
  put_show("shop", shop_show);
  const ChannelId id = start_broadcast(make_media_request("shop"));
  const AdminResult result =
      patch_show("shop", R"({"blur": null, "glossary": ["Sol"], "priority": 9, "languages": ["fr"]})");
  EXPECT_EQ(result.body["pending"], json{"languages"});
  EXPECT_EQ(get_parameters(id, "video"), (json{{"overlay_text", "29,99"}}));
  EXPECT_EQ(get_parameters(id, "translate.es")["glossary"], json{"Sol"});
  EXPECT_EQ(get_entry(id).priority, 9);
}

TEST_F(ShowTest, ChangeThatAStageRejectsIsNeitherStoredNorPartlyApplied) {
  put_show("shop", shop_show);
  const ChannelId id = start_broadcast(make_media_request("shop"));
  const json before = get_show("shop").body;
  const AdminResult result = patch_show("shop", R"({"blur": "all", "glossary": ["rejected"]})");
  EXPECT_EQ(result.outcome, AdminOutcome::invalid_request);
  EXPECT_THAT(result.body["error"].get<std::string>(), HasSubstr("bad value"));
  simulation_.run_for(1s);
  EXPECT_EQ(get_show("shop").body, before);
  EXPECT_EQ(get_parameters(id, "video")["blur"], "off");
}

TEST_F(ShowTest, ConcurrentChangesAreAllApplied) {
  put_show("shop", "{}");
  const ChannelId id = start_broadcast(make_media_request("shop"));
  int success_count = 0;
  for (int index = 0; index < 10; ++index) {
    client_->access_resource(
        {ResourceKind::show, ResourceMethod::patch, "shop",
         fmt::format(R"({{"parameters": {{"video": {{"key{}": 1}}}}}})", index)},
        [&](const AdminResult& result) { success_count += result.outcome == AdminOutcome::ok; });
  }
  simulation_.run_for(2s);
  EXPECT_EQ(success_count, 10);
  EXPECT_EQ(get_parameters(id, "video").size(), 10);
}

TEST_F(ShowTest, ChangeBeforeTheFirstFrameIsAppliedByTheNextCoordinator) {
  has_input_ = false;
  put_show("shop", shop_show);
  const ChannelId id = start_broadcast(make_media_request("shop"));
  const json show = patch_show("shop", R"({"blur": "all"})").body;
  EXPECT_EQ(show["state"], "starting");
  EXPECT_EQ(show["pending"], json{"parameters"});
  replace_leader();
  has_input_ = true;
  refresh_reports();
  simulation_.run_for(1s);
  EXPECT_EQ(get_parameters(id, "video")["blur"], "all");
  EXPECT_EQ(get_show("shop").body["pending"], json::array());
}

TEST_F(ShowTest, ChangeThatAFailoverInterruptsIsReverted) {
  put_show("shop", R"({"blur": "all"})");
  const ChannelId id = start_broadcast(make_media_request("shop"));
  answers_changes_ = false;
  client_->access_resource(
      {ResourceKind::show, ResourceMethod::patch, "shop", R"({"blur": "off"})"},
      [](const AdminResult& result) { EXPECT_EQ(result.outcome, AdminOutcome::unavailable); });
  simulation_.run_for(100ms);
  replace_leader();
  answers_changes_ = true;
  refresh_reports();
  simulation_.run_for(1s);
  EXPECT_EQ(get_show("shop").body["blur"], "all");
  EXPECT_EQ(get_parameters(id, "video")["blur"], "all");
}

TEST_F(ShowTest, ChannelCommandsEditTheShow) {
  put_show("shop", "{}");
  EXPECT_EQ(execute_request({.action = AdminAction::set_parameters,
                             .name = "shop",
                             .stage = "video",
                             .parameters = R"({"blur": "off", "overlay_text": "5"})"}),
            AdminOutcome::ok);
  EXPECT_EQ(execute_request({.action = AdminAction::set_priority, .name = "shop", .priority = 3}),
            AdminOutcome::ok);
  const json show = get_show("shop").body;
  EXPECT_EQ(show["blur"], "off");
  EXPECT_EQ(show["parameters"], (json{{"video", {{"overlay_text", "5"}}}}));
  EXPECT_EQ(show["priority"], 3);
}

TEST_F(ShowTest, InvalidShowsNameTheirCauseAndAreNotStored) {
  const std::pair<std::string, const char*> cases[] = {
      {"[]", "not a JSON object"},
      {std::string(100, '['), "max_depth"},
      {R"({"colour": null})", R"("colour": unknown key)"},
      {R"({"name": "other"})", "differs from the name"},
      {R"({"pipeline": "other"})", "is not configured"},
      {R"({"languages": "es"})", "array of strings"},
      {R"({"languages": ["es", "es"]})", "listed twice"},
      {R"({"playout_delay_ms": 30001})", "0 to 30000"},
      {R"({"priority": 18446744073709551615})", "-32768 to 32767"},
      {R"({"blur": false})", R"(expected "all")"},
      {R"({"blur": {"except": {"x": 0, "y": 0, "width": 2, "height": 1}}})", "fractions"},
      {R"({"blur": "all", "pipeline": "synthetic"})", "no stage that reads it"},
      {R"({"glossary": [{"es": "sol"}]})", R"(with a "term")"},
      {R"({"parameters": {"vide": {}}})", "has no stage"},
      {R"({"parameters": {"video": {"blur": "off"}}})", "as a field of the show"},
      {json{{"parameters", {{"video", {{"overlay_image", std::string(100'000, 'a')}}}}}}.dump(), "max_size"}};
  for (const auto& [body, cause] : cases) {
    const AdminResult result = put_show("shop", body);
    EXPECT_EQ(result.outcome, AdminOutcome::invalid_request) << cause;
    EXPECT_THAT(result.body.value("error", ""), HasSubstr(cause));
  }
  EXPECT_EQ(put_show("../shop", "{}").outcome, AdminOutcome::invalid_request);
  EXPECT_EQ(get_show("shop").outcome, AdminOutcome::not_found);
}

TEST_F(ShowTest, EveryConfirmedShowOutlastsACoordinatorThatFailsInABurst) {
  std::vector<std::string> confirmed_names;
  const std::string body =
      json{{"parameters", {{"video", {{"overlay_text", std::string(20'000, 'a')}}}}}}.dump();
  put_show("first", "{}");
  for (int index = 0; index < 200; ++index) {
    const std::string name = fmt::format("shop-{}", index);
    client_->access_resource({ResourceKind::show, ResourceMethod::put, name, body},
                             [&, name](const AdminResult& result) {
                               if (result.outcome == AdminOutcome::ok) confirmed_names.push_back(name);
                             });
  }
  ASSERT_TRUE(simulation_.run_until([&] { return !confirmed_names.empty(); }, 5s));
  replace_leader();
  simulation_.run_for(2min);
  for (const std::string& name : confirmed_names) EXPECT_EQ(get_show(name).outcome, AdminOutcome::ok) << name;
}

TEST_F(ShowTest, ListsArePagedAndFiltered) {
  for (const char* name : {"a", "b-1", "b-2", "b-3", "b-4", "c"}) put_show(name, "{}");
  put_show("b-5", R"({"pipeline": "synthetic"})");
  send_request({ResourceKind::show, ResourceMethod::remove, "b-2"});
  for (const char* name : {"a", "b-3", "b-4"}) start_broadcast(make_media_request(name));
  end_broadcast("b-4");
  const auto list_names = [&](ResourceKind kind, ListQuery query) {
    std::string names;
    for (bool has_more = true; has_more;) {
      json page = send_request({.kind = kind, .method = ResourceMethod::list, .query = query}).body;
      for (const json& item : page[kind == ResourceKind::show ? "shows" : "channels"])
        names += item["name"].get<std::string>() + ' ';
      query.cursor = page.at("next_cursor");
      has_more = page.at("has_more");
      names += has_more ? "| " : ".";
    }
    return names;
  };
  EXPECT_EQ(list_names(ResourceKind::show, {.max_count = 4}), "a b-1 b-3 b-4 | b-5 c .");
  EXPECT_EQ(list_names(ResourceKind::show, {.max_count = 2, .prefix = "b-"}), "b-1 b-3 | b-4 b-5 .");
  EXPECT_EQ(list_names(ResourceKind::show, {.state = "live"}), "a b-3 .");
  EXPECT_EQ(list_names(ResourceKind::show, {.pipeline = "synthetic"}), "b-5 .");
  EXPECT_EQ(list_names(ResourceKind::channel, {.max_count = 2}), "a b-3 | b-4 .");
  EXPECT_EQ(list_names(ResourceKind::channel, {.prefix = "b", .state = "live"}), "b-3 .");
  EXPECT_EQ(list_names(ResourceKind::channel, {.condition = "ended"}), "b-4 .");
  for (const ResourceKind kind : {ResourceKind::show, ResourceKind::channel}) {
    EXPECT_EQ(send_request({.kind = kind, .method = ResourceMethod::list, .query = {.state = "on"}}).outcome,
              AdminOutcome::invalid_request);
  }
}

TEST_F(ShowTest, UrlsAreThoseOfTheConfiguration) {
  policy_.ingest_urls = {"rtmps://in.example.com:443", "srt://in.example.com:9000", "https://in.example.com"};
  policy_.playback_urls = {"https://cdn.example.com"};
  restart_coordinators();
  const json show = put_show("shop", "{}").body;
  EXPECT_EQ(show["ingest"]["rtmps"], "rtmps://in.example.com:443/live/shop");
  EXPECT_EQ(show["ingest"]["srt"], "srt://in.example.com:9000?streamid=shop");
  EXPECT_EQ(show["ingest"]["whip"], "https://in.example.com/live/shop/whip");
  EXPECT_EQ(show["playback"]["hls"], "https://cdn.example.com/live/shop/index.m3u8");
}

TEST_F(ShowTest, StreamLiveFiresOnceAtTheFirstFrame) {
  const auto count_events = [this] {
    std::optional<json> events;
    client_->list_events({.cursor = 0, .max_count = 1000},
                         [&](const AdminResult& result) { events = result.body.at("events"); });
    EXPECT_TRUE(simulation_.run_until([&] { return events.has_value(); }, 5s));
    return std::ranges::count(events.value(), "stream.live", [](const json& event) { return event["type"]; });
  };
  has_input_ = false;
  start_broadcast(make_media_request("shop"));
  EXPECT_EQ(count_events(), 0);
  has_input_ = true;
  refresh_reports();
  simulation_.run_for(50ms);
  EXPECT_EQ(count_events(), 1);
  replace_leader();
  EXPECT_EQ(count_events(), 1);
}

}  // namespace
}  // namespace tracksplit
