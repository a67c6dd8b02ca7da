#include <spdlog/spdlog.h>

#include <csignal>
#include <list>

#include "adapters/stage/synthetic_payload.h"
#include "app/cli/address_flags.h"
#include "app/cli/client_security.h"
#include "app/cli/commands.h"
#include "app/config/default_addresses.h"
#include "base/core/logging.h"
#include "base/net/event_loop.h"
#include "client/publisher.h"

namespace tracksplit {
namespace {

constexpr uint64_t keyframe_size_ratio = 8;
constexpr Duration audio_packet_duration = 20ms;
/// How long the end of a stream may take to become durable.
constexpr Duration finish_timeout = 10s;

struct PublishFlags {
  std::vector<std::string> channels;
  std::vector<std::string> ingests{get_loopback_address(default_ports::ingest),
                                   get_loopback_address(default_ports::ingest + 1)};
  std::vector<std::string> languages;
  std::string pipeline;
  std::string token;
  EventLoopOptions loop;
  double duration_s = 0;
  double frame_rate = 30;
  uint32_t video_kbps = 2500;
  uint32_t audio_kbps = 64;
  uint32_t keyframe_interval_ms = 2000;
  uint32_t playout_delay_ms = 0;
  uint64_t seed = 1;
};

/// Publishes synthetic units at their source times.
class SyntheticChannel {
 public:
  SyntheticChannel(Runtime& runtime, const PublishFlags& flags, std::string name,
                   std::function<void(bool is_success)> on_finished)
      : runtime_(runtime),
        flags_(flags),
        name_(std::move(name)),
        on_finished_(std::move(on_finished)),
        timer_(runtime.create_timer([this] { publish_due_units(); })),
        publisher_(runtime, {.addresses = flags.ingests, .channel = make_request(), .token = flags.token},
                   make_handlers()) {}

  void finish() {
    timer_->cancel();
    is_finishing_ = true;
    publisher_.finish();
  }

  /// Every attempt so far has failed, so there is no stream to end.
  bool is_unconnected() const { return is_interrupted_ && !start_time_; }

 private:
  ChannelRequest make_request() const {
    return {.name = name_,
            .pipeline = flags_.pipeline,
            .languages = flags_.languages,
            .rates = {.video = {get_unit_time(Source::video, 1), flags_.video_kbps},
                      .audio = {audio_packet_duration, flags_.audio_kbps}},
            .playout_delay = std::chrono::milliseconds(flags_.playout_delay_ms)};
  }

  Publisher::Handlers make_handlers() {
    return {.on_accepted = [this](ChannelId id, const std::string& address) { handle_accepted(id, address); },
            .on_outcome = [this](const Unit&, UnitOutcome outcome, auto) { ++outcome_counts_[outcome]; },
            .on_finished = [this](const std::optional<Error>& error) { handle_finished(error); },
            .on_interrupted =
                [this](const Error& cause) {
                  if (!std::exchange(is_interrupted_, true))
                    spdlog::warn(
                        "{}: {}; retrying", name_,
                        start_time_ ? cause.message : add_tls_hint(cause.message, flags_.loop, "--ca-file"));
                }};
  }

  void handle_accepted(ChannelId incarnation, const std::string& address) {
    spdlog::info("{}: publishing incarnation {} through {}", name_, to_integer(incarnation), address);
    is_interrupted_ = false;
    if (start_time_ || is_finishing_) return;
    start_time_ = runtime_.now();
    timer_->start_at(*start_time_);
  }

  void handle_finished(const std::optional<Error>& error) {
    timer_->cancel();
    if (error) spdlog::error("{}: {}", name_, error->message);
    spdlog::info("{}: {} units acknowledged, {} rejected, {} with unknown outcome", name_,
                 outcome_counts_[UnitOutcome::acknowledged], outcome_counts_[UnitOutcome::rejected],
                 outcome_counts_[UnitOutcome::unknown]);
    on_finished_(!error);
  }

  Duration get_unit_time(Source source, uint64_t sequence) const {
    if (source == Source::audio) return audio_packet_duration * sequence;
    return Duration(std::llround(1e6 * sequence / flags_.frame_rate));
  }

  void publish_due_units() {
    while (true) {
      const Duration video_time = get_unit_time(Source::video, next_sequence_.video);
      const Duration audio_time = get_unit_time(Source::audio, next_sequence_.audio);
      const Duration time = std::min(video_time, audio_time);
      if (flags_.duration_s > 0 && time >= flags_.duration_s * 1s) return finish();
      if (*start_time_ + time > runtime_.now()) return timer_->start_at(*start_time_ + time);
      const Source source = time == video_time ? Source::video : Source::audio;
      // A full buffer delays the source; the units follow as a backlog.
      if (!publisher_.publish(make_unit(source))) return timer_->start_at(runtime_.now() + 100ms);
      ++next_sequence_[source];
    }
  }

  Unit make_unit(Source source) const {
    const uint64_t sequence = next_sequence_[source];
    const Duration time = get_unit_time(source, sequence);
    Unit unit{.source = source,
              .flags = unit_flags::keyframe,
              .timestamp = SourceTime(time),
              .duration_us = static_cast<uint32_t>((get_unit_time(source, sequence + 1) - time).count())};
    size_t size = flags_.audio_kbps * audio_packet_duration / 8ms;
    if (source == Source::video) {
      const uint64_t group_frame_count =
          std::max(1LL, std::llround(flags_.frame_rate * flags_.keyframe_interval_ms / 1000));
      const uint64_t group_size = flags_.video_kbps * get_unit_time(source, group_frame_count) / 8ms;
      size = group_size / (group_frame_count - 1 + keyframe_size_ratio);
      if (sequence % group_frame_count == 0) {
        size *= keyframe_size_ratio;
      } else {
        unit.flags = 0;
      }
    }
    unit.payload = generate_payload(derive_source_key(flags_.seed, name_, source, sequence),
                                    std::clamp<size_t>(size, 1, max_payload_size));
    return unit;
  }

  Runtime& runtime_;
  const PublishFlags& flags_;
  std::string name_;
  std::function<void(bool)> on_finished_;
  std::unique_ptr<Timer> timer_;
  std::optional<Instant> start_time_;
  PerSource<uint64_t> next_sequence_;
  std::map<UnitOutcome, uint64_t> outcome_counts_;
  bool is_interrupted_ = false;
  bool is_finishing_ = false;
  Publisher publisher_;
};

void run_publish(const PublishFlags& flags) {
  configure_logging("publish", "info", LogFormat::text);
  EventLoop loop(flags.loop);
  size_t finished_count = 0;
  size_t success_count = 0;
  std::list<SyntheticChannel> channels;
  for (const std::string& name : flags.channels) {
    channels.emplace_back(loop, flags, name, [&](bool is_success) {
      success_count += is_success ? 1 : 0;
      if (++finished_count == flags.channels.size()) loop.stop();
    });
  }

  const auto exit_timer = loop.create_timer([&] {
    spdlog::error("{} streams did not end: no acknowledgement from --ingests {}",
                  channels.size() - finished_count, fmt::join(flags.ingests, ","));
    loop.stop();
  });
  if (flags.duration_s > 0) {
    exit_timer->start_at(loop.now() + duration_cast<Duration>(flags.duration_s * 1s) + 2 * finish_timeout);
  }
  bool is_stopping = false;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop.on_signal(signal_number, [&] {
      if (std::exchange(is_stopping, true) ||
          std::ranges::all_of(channels, &SyntheticChannel::is_unconnected))
        return loop.stop();
      for (SyntheticChannel& channel : channels) channel.finish();
      exit_timer->start_at(loop.now() + finish_timeout);
    });
  }
  loop.run();
  if (success_count != channels.size()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_publish_command(CLI::App& app) {
  const auto flags = std::make_shared<PublishFlags>();
  CLI::App* command = app.add_subcommand("publish", "Publish synthetic channels until interrupted");
  command->option_defaults()->always_capture_default();
  command->add_option("channels", flags->channels, "Channel names")->required();
  add_address_list_option(*command, "--ingests", flags->ingests, "HOST:PORT of ingests");
  command->add_option("--languages", flags->languages, "Output languages; default: those of the pipeline")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_option("--pipeline", flags->pipeline, "A pipeline of the cluster configuration");
  add_token_option(*command, flags->token, "Publish token");
  command->add_option("--duration-s", flags->duration_s, "End the streams after this time; 0 runs on")
      ->check(CLI::Range(0.0, 1e9));
  command->add_option("--frame-rate", flags->frame_rate, "Video frames per second")
      ->check(CLI::Range(1.0, 240.0));
  command->add_option("--video-kbps", flags->video_kbps, "Video bitrate")->check(CLI::Range(1, 100'000));
  command->add_option("--audio-kbps", flags->audio_kbps, "Audio bitrate")->check(CLI::Range(1, 2000));
  command->add_option("--keyframe-interval-ms", flags->keyframe_interval_ms, "Time between keyframes")
      ->check(CLI::Range(1, 10'000));
  command->add_option("--playout-delay-ms", flags->playout_delay_ms, "Constant delay; 0 releases at once");
  command->add_option("--seed", flags->seed, "Seed of the payloads");
  add_client_tls_flags(*command, flags->loop);
  command->callback([flags] { run_publish(*flags); });
}

}  // namespace tracksplit
