// The admin API, the operator's commands and the metrics, on a cluster of real processes.

#include <fmt/format.h>

#include <fstream>
#include <regex>

#include "adapters/status/duration_histogram.h"
#include "app/admin/metrics_server.h"
#include "base/process/child_process.h"
#include "base/security/credentials.h"
#include "cluster/command.h"

namespace tracksplit {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

/// Returns the output of a program on PATH.
std::string run_program(std::vector<std::string> arguments) {
  const TemporaryDirectory directory;
  arguments.front() = find_program(arguments.front());
  ProcessGroup process({std::move(arguments), {}, directory.get_path() / "output"});
  EXPECT_TRUE(wait_until([&] { return process.poll_exit().has_value(); }, 120s));
  return read_text_file(directory.get_path() / "output");
}

struct Response {
  int status = 0;
  std::string body;

  json parse() const { return json::parse(body); }
};

Response fetch_url(const std::string& url, std::vector<std::string> options = {}) {
  options.insert(options.begin(), {"curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}", url});
  const std::string output = run_program(std::move(options));
  return {std::stoi(output.substr(output.size() - 3)), output.substr(0, output.size() - 3)};
}

/// Returns the paths in `value` that `schema` of the OpenAPI `document` lacks or gives another type.
std::vector<std::string> find_schema_mismatches(const json& document, json schema, const json& value,
                                                const json::json_pointer& path = json::json_pointer()) {
  const auto resolve = [&](const json& object) {
    return object.contains("$ref")
               ? document.at(json::json_pointer(object["$ref"].get<std::string>().substr(1)))
               : object;
  };
  schema = resolve(schema);
  for (const json& part : schema.value("allOf", json::array())) schema.merge_patch(resolve(part));
  const auto is_listed = [](const json& list, const json& item) {
    return std::find(list.begin(), list.end(), item) != list.end();
  };
  const bool has_type = is_listed(schema["type"], value.type_name()) ||
                        (value.is_number_integer() && is_listed(schema["type"], "integer"));
  if (!has_type || (schema.contains("enum") && !is_listed(schema["enum"], value))) return {path.to_string()};
  std::vector<std::string> paths;
  if (!value.is_structured()) return paths;
  for (const auto& [key, child] : value.items()) {
    const json& child_schema = value.is_array()                     ? schema["items"]
                               : schema["properties"].contains(key) ? schema["properties"][key]
                                                                    : schema["additionalProperties"];
    const json::json_pointer child_path = path / key;
    if (child_schema.is_null()) return {child_path.to_string()};
    std::ranges::move(find_schema_mismatches(document, child_schema, child, child_path),
                      std::back_inserter(paths));
  }
  return paths;
}

/// Returns the pipeline "news".
std::string make_pipeline_text(std::string_view video_kind, std::string_view video_parameters) {
  return fmt::format(R"([[pipelines]]
name = "news"
format = "h264_aac"
audio_output = "audio"
caption_output = ""
stages = [{{name = "video", source = "video", kind = "{}", cpu_us = 1, max_latency_ms = 500, parameters = {{{}}}}},
          {{name = "audio", kind = "denoise", cpu_us = 1, max_latency_ms = 500}}])",
                     video_kind, video_parameters);
}

class AdminTest : public testing::Test {
 protected:
  void start_cluster(const std::string& credentials_directory = "") {
    cluster_.emplace(ClusterOptions{.executable = get_built_program("tracksplit"),
                                    .node_counts = {{Role::coordinator, 3},
                                                    {Role::ingest, 1},
                                                    {Role::merger, 3},
                                                    {Role::video_processor, 1},
                                                    {Role::audio_processor, 2},
                                                    {Role::edge, 1}},
                                    .credentials_directory = credentials_directory,
                                    .enable_gateways = true});
    ASSERT_TRUE(cluster_->wait_until_ready());
    // Any coordinator serves the API, and this one is the last to become able to lead.
    url_ = (credentials_directory.empty() ? "http://" : "https://") +
           get_address("coordinator-2", "--admin-listen");
  }

  std::string get_address(const std::string& node, const std::string& flag) const {
    return cluster_->get_node(node).other_addresses.at(flag);
  }

  /// Repeats the request while the answer is "unavailable", as the API tells clients to.
  Response call_api(const std::string& method, const std::string& path, const std::string& body = "") const {
    Response response;
    wait_until([&] {
      response = fetch_url(url_ + path, {"--request", method, "--data-raw", body});
      return response.status != 503;
    });
    return response;
  }

  /// Repeats an operator's command until its output contains `expected`.
  testing::AssertionResult wait_for_command(std::vector<std::string> arguments,
                                            const std::string& expected) const {
    arguments.insert(arguments.end(), {"--coordinators", cluster_->get_node("coordinator-2").peer_address});
    std::string output;
    const auto has_expected_output = [&] {
      Command command(arguments);
      command.wait_for_exit();
      output = command.get_output();
      return output.find(expected) != std::string::npos;
    };
    return wait_until(has_expected_output) ? testing::AssertionSuccess()
                                           : testing::AssertionFailure() << output;
  }

  Command start_publisher() const {
    return Command({"publish", "news", "--video-kbps", "100", "--ingests",
                    cluster_->get_node("ingest-0").client_address});
  }

  std::optional<Cluster> cluster_;
  std::string url_;
};

TEST_F(AdminTest, CreatesInspectsAndStopsAChannel) {
  start_cluster();
  EXPECT_EQ(call_api("POST", "/v1/channels", R"({"name": "news", "languages": ["it"]})").status, 200);
  EXPECT_EQ(call_api("GET", "/v1/channels").parse()["channels"].at(0)["languages"], json{"it"});
  const json channel = call_api("GET", "/v1/channels/news").parse();
  EXPECT_EQ(channel["members"].size(), 3);
  EXPECT_TRUE(wait_for_command({"channel", "inspect", "news"}, "no publisher is connected"));
  EXPECT_EQ(call_api("DELETE", "/v1/channels/news").status, 200);
  EXPECT_TRUE(wait_for_command({"channel", "list", "--json"}, R"("state": "ended")"));
  EXPECT_TRUE(
      wait_for_command({"channel", "create", "sport", "--languages", "es,fr"}, "the channel is live"));
}

TEST_F(AdminTest, BadRequestsNameTheirCause) {
  start_cluster();
  const std::tuple<const char*, const char*, const char*, int, const char*> cases[] = {
      {"POST", "/v1/channels", "{", 400, "not a JSON object"},
      {"POST", "/v1/channels", R"({"name": "a", "colour": 1})", 400, "unknown key"},
      {"POST", "/v1/channels", R"({"name": "a", "video_kbps": "many"})", 400, "video_kbps"},
      {"POST", "/v1/channels", R"({"name": "<b>/.."})", 400, "channel name has byte 0x3c"},
      {"GET", "/v1/channels/%3Cb%3E%2F..", "", 404, "no channel is named \"<b>/..\""},
      {"GET", "/v1/channels/*", "", 404, "no channel is named"},
      {"DELETE", "/v1/nodes/merger-0", "", 409, "is not down"},
      {"POST", "/v1/nodes/other/drain", "", 404, "no node is named"},
      {"GET", "/v1/events?cursor=-1", "", 400, "cursor=\"-1\" is neither"},
      {"GET", "/v1/events?limit=1001", "", 400, "from 1 to 1000"},
      {"GET", "/v1/events?after=1", "", 400, "unknown parameter"},
      {"PUT", "/v1/cluster", "", 404, "no route"}};
  for (const auto& [method, path, body, status, text] : cases) {
    const Response response = call_api(method, path, body);
    EXPECT_EQ(response.status, status) << path << body;
    EXPECT_THAT(response.parse()["error"].get<std::string>(), HasSubstr(text));
  }
  for (const char* header : {"Host: example.com", "Origin: http://example.com"}) {
    EXPECT_EQ(fetch_url(url_ + "/v1/cluster", {"--header", header}).status, 403) << header;
  }
}

TEST_F(AdminTest, EveryDocumentedOperationHasARoute) {
  start_cluster();
  const json paths = call_api("GET", "/openapi.json").parse()["paths"];
  ASSERT_FALSE(paths.empty());
  for (const auto& [pattern, operations] : paths.items()) {
    for (const auto& [key, method] : {std::pair{"get", "GET"}, {"post", "POST"}, {"delete", "DELETE"}}) {
      const std::string path = std::regex_replace(pattern, std::regex("\\{name\\}"), "unknown");
      EXPECT_EQ(call_api(method, path).body.find("no route") == std::string::npos, operations.contains(key))
          << method << " " << pattern;
    }
  }
}

TEST_F(AdminTest, ADrainThatTakesChannelsOffAirMustBeForced) {
  start_cluster();
  EXPECT_EQ(call_api("POST", "/v1/nodes/ingest-0/drain").status, 409);
  EXPECT_EQ(call_api("POST", "/v1/nodes/edge-0/drain").status, 409);
  EXPECT_EQ(call_api("POST", "/v1/nodes/merger-0/drain").status, 200);
  EXPECT_TRUE(wait_for_command({"status", "--json"}, R"(\"merger-0\" is removed)"));
  EXPECT_EQ(call_api("POST", "/v1/nodes/merger-1/drain").status, 409);
  EXPECT_EQ(call_api("POST", "/v1/nodes/edge-0/drain?force=true").status, 200);
  EXPECT_TRUE(wait_for_command({"node", "drain", "ingest-0", "--force"}, "is draining"));
}

TEST_F(AdminTest, DrainsAndRemovesNodes) {
  start_cluster();
  EXPECT_EQ(call_api("POST", "/v1/nodes/audio-processor-0/drain").status, 200);
  EXPECT_TRUE(wait_for_command({"status", "--json"}, R"(\"audio-processor-0\" is removed: it has drained)"));
  cluster_->kill_nodes({"merger-1"});
  EXPECT_TRUE(wait_for_command({"node", "remove", "merger-1"}, "is removed"));
  EXPECT_TRUE(wait_for_command({"node", "list"}, " lost "));
}

TEST_F(AdminTest, CommandsAndApiExplainAFallback) {
  start_cluster();
  ASSERT_EQ(call_api("PUT", "/v1/pipelines/news", make_pipeline_text("face_blur", "")).status, 200);
  ASSERT_EQ(call_api("PUT", "/v1/shows/news", R"({"pipeline": "synthetic"})").status, 200);
  const Command publisher = start_publisher();
  ASSERT_TRUE(wait_for_command({"channel", "list"}, " live "));
  cluster_->kill_nodes({"video-processor-0", "audio-processor-0"});
  const std::string cause = "track video is in fallback: no video processor could take it";
  ASSERT_TRUE(wait_for_command({"channel", "inspect", "news"}, cause));
  EXPECT_TRUE(wait_for_command({"status"}, "! in fallback: news"));

  const json document = call_api("GET", "/openapi.json").parse();
  for (const auto& [pattern, operations] : document["paths"].items()) {
    // A synthetic channel has no recording. recording.end_to_end.faults checks that schema.
    if (!operations.contains("get") || pattern == "/v1/recordings/{name}") continue;
    const json& schema = operations["get"]["responses"]["200"]["content"]["application/json"]["schema"];
    json body = call_api("GET", std::regex_replace(pattern, std::regex("\\{name\\}"), "news")).parse();
    EXPECT_THAT(find_schema_mismatches(document, schema, body), testing::IsEmpty()) << pattern;
    body["undocumented"] = 1;
    EXPECT_THAT(find_schema_mismatches(document, schema, body), testing::Contains("/undocumented"))
        << pattern;
  }
}

TEST_F(AdminTest, CredentialsMakeTheAdminTokenRequired) {
  const TemporaryDirectory directory;
  const std::string credentials = directory.get_path() / "node";
  expect_success({"credentials", "--authority", directory.get_path() / "authority", "--output", credentials});
  start_cluster(credentials);
  const auto fetch_with_token = [&](std::vector<std::string> scope) {
    scope.insert(scope.begin(), {"token", "--credentials", credentials});
    const std::string token = expect_success(scope);
    return fetch_url(url_ + "/v1/nodes", {"--cacert", credentials + "/ca.crt", "--header",
                                          "Authorization: Bearer " + token.substr(0, token.find('\n'))});
  };
  EXPECT_EQ(fetch_url(url_ + "/v1/nodes", {"--cacert", credentials + "/ca.crt"}).status, 401);
  EXPECT_EQ(fetch_with_token({"publish", "news"}).status, 401);
  EXPECT_TRUE(wait_until([&] { return fetch_with_token({"admin"}).status == 200; }));
  EXPECT_TRUE(wait_for_command({"status", "--credentials", credentials}, "merger-0"));
  EXPECT_TRUE(wait_for_command({"status"}, "needs --credentials"));
  const std::string metrics = fetch_url("https://" + get_address("merger-0", "--metrics-listen") + "/metrics",
                                        {"--cacert", credentials + "/ca.crt"})
                                  .body;
  std::smatch expiry;
  ASSERT_TRUE(std::regex_search(metrics, expiry,
                                std::regex(R"(tracksplit_certificate_expiry_timestamp_seconds\{.*\} (.*))")));
  EXPECT_NEAR((std::stod(expiry[1]) - static_cast<double>(std::time(nullptr))) / 86400, 825, 1);
}

TEST_F(AdminTest, AShowDecidesItsBroadcastsAndNamesTheirUrls) {
  start_cluster();
  ASSERT_TRUE(wait_for_command({"show", "put", "news", "--pipeline", "synthetic", "--languages", "it"},
                               fmt::format("rtmp://{}/live/news", get_address("ingest-0", "--rtmp-listen"))));
  EXPECT_EQ(call_api("GET", "/v1/shows/news").parse()["playback"]["hls"],
            fmt::format("http://{}/live/news/index.m3u8", get_address("edge-0", "--http-listen")));
  const Command publisher = start_publisher();
  ASSERT_TRUE(wait_for_command({"show", "list", "--state", "live"}, "news"));
  EXPECT_EQ(call_api("GET", "/v1/channels?state=live").parse()["channels"].at(0)["languages"], json{"it"});
  EXPECT_THAT(call_api("GET", "/v1/events").body, HasSubstr("stream.live"));
  EXPECT_TRUE(wait_for_command({"show", "set", "news", "--parameters", R"({"video": {"jitter_us": 7}})"},
                               R"({"video":{"jitter_us":7}})"));
  EXPECT_TRUE(wait_for_command({"show", "put", "shop", "--blur", "off", "--glossary", "Sol,Mar"}, "Sol,Mar"));
  EXPECT_EQ(call_api("GET", "/v1/shows?limit=1").parse()["has_more"], true);
  EXPECT_EQ(call_api("GET", "/v1/shows?colour=red").status, 400);
  EXPECT_EQ(call_api("GET", "/v1/nodes?role=merger&limit=2").parse()["nodes"].size(), 2);
  EXPECT_TRUE(wait_for_command({"show", "delete", "shop"}, "is deleted"));
  EXPECT_EQ(call_api("GET", "/v1/shows/shop").status, 404);
}

TEST_F(AdminTest, ProcessorsCheckPipelinesAndShowsBeforeTheyAreStored) {
  start_cluster();
  EXPECT_THAT(call_api("PUT", "/v1/pipelines/news", make_pipeline_text("absent", "")).body,
              HasSubstr("tracksplit-stage-absent"));
  EXPECT_THAT(call_api("PUT", "/v1/pipelines/news", make_pipeline_text("face_blur", "colour = 1")).body,
              HasSubstr("unknown parameter colour"));
  EXPECT_THAT(
      call_api("PUT", "/v1/shows/shop", R"({"parameters": {"video": {"overlay_image": "/absent.png"}}})")
          .body,
      HasSubstr("/absent.png"));
  EXPECT_EQ(call_api("GET", "/v1/pipelines/news").status, 404);
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "news.toml")
      << make_pipeline_text("face_blur", R"(overlay_text = "5")");
  EXPECT_TRUE(wait_for_command({"pipeline", "put", directory.get_path() / "news.toml"}, "face_blur  video"));
  EXPECT_TRUE(wait_for_command({"pipeline", "list"}, "news"));
  EXPECT_TRUE(wait_for_command({"pipeline", "delete", "news"}, "is deleted"));
}

TEST_F(AdminTest, AScopedTokenManagesOnlyItsShowsAndIssuesTheirTokens) {
  const TemporaryDirectory directory;
  const std::string credentials = directory.get_path() / "node";
  expect_success({"credentials", "--authority", directory.get_path() / "authority", "--output", credentials});
  start_cluster(credentials);
  const std::string token = expect_success(
      {"token", "admin", "--permissions", "shows,tokens", "--prefix", "shop-", "--credentials", credentials});
  const auto call_with_token = [&](const std::string& method, const std::string& path,
                                   const std::string& body) {
    Response response;
    wait_until([&] {
      response = fetch_url(url_ + path,
                           {"--request", method, "--data-raw", body, "--cacert", credentials + "/ca.crt",
                            "--header", "Authorization: Bearer " + token.substr(0, token.find('\n'))});
      return response.status != 503;
    });
    return response;
  };
  ASSERT_TRUE(wait_for_command({"show", "put", "news", "--credentials", credentials}, "is idle"));
  const std::tuple<const char*, const char*, const char*, int> cases[] = {
      {"PUT", "/v1/shows/shop-1", "{}", 200},
      {"PUT", "/v1/shows/news", "{}", 403},
      {"GET", "/v1/shows?prefix=news", "", 403},
      {"DELETE", "/v1/channels/shop-1", "", 403},
      {"GET", "/v1/events", "", 403},
      {"POST", "/v1/revocations/admin", "", 403},
      {"POST", "/v1/tokens", R"({"scope": "publish", "channel": "news"})", 403},
      {"POST", "/v1/tokens", R"({"scope": "playback", "channel": "*"})", 403},
      {"POST", "/v1/tokens", R"({"scope": "admin", "channel": "shop-1"})", 400},
      {"POST", "/v1/tokens", R"({"scope": "publish", "channel": "shop-1", "unrestricted": true})", 400}};
  for (const auto& [method, path, body, status] : cases)
    EXPECT_EQ(call_with_token(method, path, body).status, status) << method << ' ' << path << ' ' << body;
  EXPECT_THAT(call_with_token("GET", "/v1/shows", "").body,
              testing::AllOf(HasSubstr("shop-1"), Not(HasSubstr("news"))));

  for (const auto& [name, scope, role] :
       {std::tuple("publish", TokenScope::publish, "ingest"), {"playback", TokenScope::playback, "edge"}}) {
    const json issued =
        call_with_token("POST", "/v1/tokens", json{{"scope", name}, {"channel", "shop-1"}}.dump()).parse();
    const TokenVerdict verdict = Credentials(credentials + '/' + role)
                                     .load_token_signer(scope)
                                     .check_token("shop-1", issued.at("token").get<std::string>(), {});
    EXPECT_EQ(verdict.refusal, std::nullopt);
    EXPECT_EQ(verdict.token_id, issued.at("id").get<std::string>());
  }
}

TEST_F(AdminTest, EveryNodeServesHealthAndTheAlertRulesNameRealMetrics) {
  start_cluster();
  std::string metrics;
  for (const NodeInfo& node : cluster_->get_nodes()) {
    const std::string url = "http://" + get_address(node.name, "--metrics-listen");
    EXPECT_EQ(fetch_url(url + "/healthz").status, 200) << node.name;
    EXPECT_TRUE(wait_until([&] { return fetch_url(url + "/readyz").status == 200; })) << node.name;
    metrics += fetch_url(url + "/metrics").body;
  }
  const std::string rules = read_text_file(TRACKSPLIT_SOURCE_DIRECTORY "/deploy/monitoring/alerts.yml");
  // A pool without a track limit has no usable_tracks, and a node without credentials no certificate.
  const std::regex metric_name("tracksplit_(?!\\w+usable_tracks|certificate)\\w+");
  ASSERT_TRUE(std::regex_search(rules, metric_name));
  for (std::sregex_iterator match(rules.begin(), rules.end(), metric_name); match != std::sregex_iterator();
       ++match) {
    EXPECT_NE(metrics.find('\n' + match->str() + '{'), std::string::npos) << match->str();
  }

  cluster_->kill_nodes({"coordinator-0", "coordinator-1"});
  const std::string url = "http://" + get_address("coordinator-2", "--metrics-listen");
  EXPECT_TRUE(wait_until([&] { return fetch_url(url + "/readyz").status == 503; }));
  EXPECT_EQ(fetch_url(url + "/healthz").status, 200);
}

TEST(MetricsFormatTest, UsesPrometheusNamesUnitsAndEscapes) {
  DurationHistogram gaps;
  gaps.add_sample(500ms);
  gaps.add_sample(1500ms);
  const std::string text =
      format_metrics({.name = "a\"b",
                      .role = Role::merger,
                      .counters = {{"fenced_result_count", 3}, {"payload_byte_count", 7}},
                      .gauges = {{"lag_us", 250'000}, {"label", "text"}},
                      .histograms = {{"gap", gaps.collect_metric()}}});
  const std::string labels = R"({node="a\"b",role="merger"})";
  EXPECT_THAT(text, HasSubstr("counter\ntracksplit_fenced_results_total" + labels + " 3\n"));
  EXPECT_THAT(text, HasSubstr("tracksplit_payload_bytes_total" + labels + " 7\n"));
  EXPECT_THAT(text, HasSubstr("gauge\ntracksplit_lag_seconds" + labels + " 0.25\n"));
  EXPECT_THAT(text, HasSubstr(R"(tracksplit_gap_seconds_bucket{node="a\"b",role="merger",le="0.5"} 1)"));
  EXPECT_THAT(text, HasSubstr("tracksplit_gap_seconds_sum" + labels + " 2\n"));
  EXPECT_THAT(text, Not(HasSubstr("tracksplit_label")));
}

}  // namespace
}  // namespace tracksplit
