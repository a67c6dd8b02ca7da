#include "adapters/stage/stage_check_queue.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/stage_check.h"

namespace tracksplit {
namespace {

constexpr size_t max_check_count = 64;

}  // namespace

StageCheckQueue::~StageCheckQueue() {
  // Wakes the thread.
  if (program_) shutdown(program_->get_socket(), SHUT_RDWR);
}

void StageCheckQueue::add_check(const CheckStage& request, ReplyHandler on_reply) {
  if (checks_.size() >= max_check_count) {
    return on_reply(
        {request.serial, StageVerdict::busy, fmt::format("max_check_count={} checks wait", max_check_count)});
  }
  checks_.emplace_back(request, std::move(on_reply));
  start_checks();
}

void StageCheckQueue::start_checks() {
  while (!program_ && !checks_.empty()) {
    const CheckStage& request = checks_.front().first;
    try {
      if (!start_program(request)) finish_check(std::nullopt);
    } catch (const std::exception& error) {
      finish_check(fmt::format("stage {:?}: {}", request.track.name, error.what()));
    }
  }
}

bool StageCheckQueue::start_program(const CheckStage& request) {
  const StageConfig& stage = request.track.stage;
  if (stage.kind == synthetic_stage_kind) {
    parse_synthetic_work(stage.parameters);
    return false;
  }
  // A second instance of a server would load its model again.
  if (stage.kind == untranslated_stage_kind || launcher_.list_servers().contains(stage.kind)) return false;
  program_ = launcher_.start_program(stage.kind);
  if (!request.runs_program) return false;
  const auto handle_result = lifetime_.guard_callback([this](const std::optional<std::string>& error) {
    finish_check(error);
    start_checks();
  });
  thread_ = std::jthread(
      [this, handle_result, offer = OfferLease{.format = request.format, .track = request.track}] {
        std::optional<std::string> cause;
        try {
          check_started_program(*program_, offer);
        } catch (const std::exception& error) {
          cause = error.what();
        }
        runtime_.post(std::bind_front(handle_result, std::move(cause)));
      });
  return true;
}

void StageCheckQueue::finish_check(const std::optional<std::string>& error) {
  thread_ = {};
  program_.reset();
  // A backend stores many shows with the same parameters at once.
  const CheckStage finished = checks_.front().first;
  for (auto& [request, on_reply] : std::exchange(checks_, {})) {
    if (request.track == finished.track && request.format == finished.format &&
        request.runs_program == finished.runs_program) {
      on_reply({request.serial, error ? StageVerdict::rejected : StageVerdict::accepted, error.value_or("")});
    } else {
      checks_.emplace_back(std::move(request), std::move(on_reply));
    }
  }
}

}  // namespace tracksplit
