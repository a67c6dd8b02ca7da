#include "adapters/stage/synthetic_work.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class NextShowTest : public ScriptedRunTest {
 protected:
  /// Returns the answer to a request with other languages than those of the first show.
  ErrorCode request_other_languages() {
    ChannelRequest request = plan.workloads.front().request;
    request.languages = {"it"};
    std::optional<Error> error;
    const auto connection = get_workload().get_viewer_host().connect(
        get_cluster().list_nodes(Role::ingest).front()->get_client_address());
    connection->set_handlers({.on_frame =
                                  [&](const Frame& frame) {
                                    if (frame.type == Error::type) error = decode<Error>(frame.body);
                                  },
                              .on_close = [](const std::string&) {}});
    connection->send(PublishRequest{.channel = request, .session = {.id = 99}});
    EXPECT_TRUE(run->get_simulation().run_until([&] { return error.has_value(); }, 1s));
    return error.value_or(Error{}).code;
  }
};

TEST_F(NextShowTest, OtherSettingsAreRefusedForGoodOnlyWhileTheStreamRuns) {
  const StageConfig slow = make_synthetic_stage_config({.delay = 1s});
  const StageConfig fast = make_synthetic_stage_config({.delay = 20ms});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline({slow, fast, fast, fast})};
  start_run();
  EXPECT_EQ(request_other_languages(), ErrorCode::invalid_request);
  run_for(1s);
  expect_live_viewer(2s);
  get_workload().end_stream();
  run_for(200ms);
  EXPECT_EQ(request_other_languages(), ErrorCode::unavailable);
  finish_run();
}

}  // namespace
}  // namespace tracksplit
