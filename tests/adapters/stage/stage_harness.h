#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "adapters/stage/stage.h"
#include "adapters/stage/stage_server.h"
#include "base/core/check.h"
#include "base/net/event_loop.h"

namespace tracksplit {

inline OfferLease make_stage_offer(const std::string& kind, Source source,
                                   const nlohmann::json& parameters = nlohmann::json::object()) {
  // The latency is long, so that a busy machine does not time a program out.
  return {.channel_name = "shop",
          .format = MediaFormat::h264_aac,
          .track = {.name = kind + ".es",
                    .source = source,
                    .stage = {.kind = kind, .parameters = parameters.dump(), .max_latency = 120s}}};
}

/// Runs one stage that needs no executor on a real event loop, and records what it reports.
class StageHarness final : private Stage::Listener, private WorkExecutor {
 public:
  StageHarness(const std::filesystem::path& program_directory, const OfferLease& offer)
      : launcher_(loop_, loop_.get_poller(), {program_directory}),
        environment_{.runtime = loop_, .executor = *this, .launcher = &launcher_} {
    for (const auto& [kind, path] : launcher_.list_servers()) {
      if (kind != offer.track.stage.kind) continue;
      environment_.servers[kind] =
          std::make_shared<StageServer>(loop_, launcher_, path, offer.track.source, [] {});
    }
    start_stage(offer);
  }

  StageServer::State get_server_state() const { return environment_.servers.begin()->second->get_state(); }

  ProgramLauncher& get_launcher() { return launcher_; }
  void start_stage(const OfferLease& offer) { stage = create_stage(environment_, offer, *this); }

  /// Returns false if `condition` does not hold within the timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop_.now() + 120s;
    const PeriodicTimer timer(loop_, 1ms, [&] {
      if (condition() || loop_.now() > deadline) loop_.stop();
    });
    loop_.run();
    return condition();
  }

  /// Returns false if the stage fails first.
  [[nodiscard]] bool wait_for_results(size_t result_count) {
    return run_until([&] { return results.size() >= result_count || failure; }) &&
           results.size() >= result_count;
  }

  std::chrono::nanoseconds take_program_cpu_time() { return launcher_.take_cpu_time(); }

  /// Returns the reason of the failure, or an empty string after the timeout.
  std::string wait_for_failure() {
    return run_until([&] { return failure.has_value(); }) ? *failure : "";
  }

 private:
  void handle_result(StageResult result) override { results.push_back(std::move(result)); }
  void handle_decoded(size_t unit_count) override { decoded_count += unit_count; }
  void handle_failure(const std::string& reason) override {
    failure = reason;
    stage.reset();
  }

  void submit(std::unique_ptr<Task>) override { TRACKSPLIT_CHECK(false); }
  uint32_t get_core_count() const override { return 0; }
  float measure_utilization() override { return 0; }

  EventLoop loop_;
  ProgramLauncher launcher_;
  StageEnvironment environment_;

 public:
  std::unique_ptr<Stage> stage;
  std::vector<StageResult> results;
  size_t decoded_count = 0;
  std::optional<std::string> failure;
};

}  // namespace tracksplit
