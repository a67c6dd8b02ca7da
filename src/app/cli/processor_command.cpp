#include <fmt/format.h>

#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/program_launcher.h"
#include "adapters/stage/stage_check.h"
#include "adapters/stage/stage_check_queue.h"
#include "app/cli/commands.h"
#include "app/cli/node_runner.h"
#include "base/core/program_paths.h"
#include "base/core/usable_cores.h"
#include "base/net/event_loop.h"
#include "roles/processor/processor.h"
#include "roles/processor/thread_pool.h"

namespace tracksplit {
namespace {

constexpr uint32_t max_core_count = 1024;

struct ProcessorFlags {
  NodeFlags node;
  std::string pool;
  uint32_t core_count = count_usable_cores();
  uint32_t max_track_count = 0;
  std::vector<std::string> stage_directories;
};

/// Refuses a stage that would fail every lease, before a channel depends on it.
void check_stage(ProgramLauncher& launcher, const PipelineConfig& pipeline, const PipelineStage& stage) {
  check_stage_position(stage.name, stage.config,
                       {stage.source, !stage.input.empty(), is_analyser(pipeline, stage)});
  if (!stage.is_checked_at_start) return;
  for (TrackConfig& track : list_trial_tracks(pipeline, stage))
    check_stage_program(launcher, {.format = pipeline.format, .track = std::move(track)});
}

void check_stage_parameters(ProgramLauncher& launcher, const PipelineConfig& pipeline, Source pool) {
  try {
    for (const PipelineStage& stage : pipeline.stages) {
      if (stage.source == pool) check_stage(launcher, pipeline, stage);
    }
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("pipeline {:?}: {}", pipeline.name, error.what()));
  }
}

/// Only video failovers are long enough for viewers to notice, and only bundled programs are known to be
/// small while they wait.
void keep_spare_programs(ProgramLauncher& launcher, const PipelineConfig& pipeline) {
  for (const PipelineStage& stage : pipeline.stages) {
    if (stage.source == Source::video && is_bundled_program(stage.config))
      launcher.keep_spare_program(stage.config.kind);
  }
}

void run_processor(const ProcessorFlags& flags) {
  const Source pool = flags.pool == "video" ? Source::video : Source::audio;
  NodeRunner runner(flags.node, pool == Source::video ? Role::video_processor : Role::audio_processor);
  EventLoop& loop = runner.get_loop();
  std::vector<std::filesystem::path> stage_directories(flags.stage_directories.begin(),
                                                       flags.stage_directories.end());
  stage_directories.push_back(get_program_directory());
  ProgramLauncher launcher(loop, loop.get_poller(), std::move(stage_directories));
  launcher.adopt_orphans();
  for (const PipelineConfig& pipeline : runner.get_config().policy.pipelines) {
    check_stage_parameters(launcher, pipeline, pool);
    if (pool == Source::video) keep_spare_programs(launcher, pipeline);
  }
  StageCheckQueue stage_checks(loop, launcher);
  runner.set_stage_checker(std::bind_front(&StageCheckQueue::add_check, &stage_checks));
  ThreadPoolOptions pool_options = runner.get_config().processor;
  pool_options.thread_count = flags.core_count;
  ThreadPool thread_pool(loop, pool_options);
  Processor processor(
      loop, runner.get_directory(), thread_pool,
      {.node = runner.get_node_options(),
       .links = runner.get_config().links,
       .pool = pool,
       .max_track_count = flags.max_track_count,
       .has_all_cores = flags.core_count >= count_usable_cores(),
       .core_share = flags.core_count == count_usable_cores() ? get_usable_cores() / flags.core_count : 1,
       .launcher = &launcher});
  runner.run(processor);
}

}  // namespace

void add_processor_command(CLI::App& app) {
  auto flags = std::make_shared<ProcessorFlags>();
  CLI::App* command =
      app.add_subcommand("processor", "Run a node that processes leased video or audio tracks");
  add_node_flags(*command, flags->node);
  command->add_option("--pool", flags->pool, "The kind of tracks to process")
      ->required()
      ->check(CLI::IsMember({"video", "audio"}));
  CLI::Option* cores = command
                           ->add_option("--cores", flags->core_count,
                                        "Work threads, and the CPU capacity offered to the cluster")
                           ->capture_default_str()
                           ->check(CLI::Range(1U, max_core_count));
  command
      ->add_option_function<double>(
          "--core-share",
          [flags](double share) {
            flags->core_count = std::max(1U, static_cast<unsigned>(share * flags->core_count));
          },
          "Instead of --cores: that share of this machine's cores, and at least one")
      ->check(CLI::Range(0.0, 1.0))
      ->excludes(cores);
  command->add_option("--max-tracks", flags->max_track_count, "The most tracks at once; 0 is unlimited")
      ->capture_default_str();
  command
      ->add_option("--stage-directory", flags->stage_directories,
                   "A directory with tracksplit-stage-KIND programs, searched before that of this program")
      ->check(CLI::ExistingDirectory);
  command->callback([flags] { run_processor(*flags); });
}

}  // namespace tracksplit
