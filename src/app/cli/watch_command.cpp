#include <spdlog/spdlog.h>

#include <csignal>
#include <list>
#include <nlohmann/json.hpp>

#include "app/cli/address_flags.h"
#include "app/cli/client_security.h"
#include "app/cli/commands.h"
#include "app/cli/standard_output.h"
#include "app/config/default_addresses.h"
#include "base/core/checksum.h"
#include "base/core/logging.h"
#include "base/net/event_loop.h"
#include "client/viewer.h"

namespace tracksplit {
namespace {

constexpr Duration report_interval = 1s;
/// Of the built-in pipelines.
constexpr std::array default_languages{"es", "fr", "pt", "it", "de", "ja"};

struct WatchFlags {
  std::string channel;
  std::vector<std::string> edges{get_loopback_address(default_ports::edge),
                                 get_loopback_address(default_ports::edge + 1)};
  /// Empty selects those of default_languages that the channel has.
  std::vector<std::string> languages;
  std::string token;
  EventLoopOptions loop;
  double duration_s = 0;
  bool should_wait = false;
  bool is_json = false;
};

/// What one output delivered since the last report.
struct IntervalStatistics {
  uint64_t frame_count = 0;
  uint64_t audio_packet_count = 0;
  uint64_t caption_count = 0;
  uint64_t fallback_count = 0;
  uint64_t byte_count = 0;
  Duration max_skew{};
  Duration max_gap{};
};

double to_milliseconds(Duration duration) { return duration / 1.0ms; }

/// Watches one language and summarizes it.
class OutputMonitor {
 public:
  OutputMonitor(Runtime& runtime, const WatchFlags& flags, const std::string& language,
                std::function<void(const std::string&)> print_line, std::function<void()> on_finished)
      : runtime_(runtime),
        flags_(flags),
        language_(language),
        print_line_(std::move(print_line)),
        viewer_(runtime,
                {.addresses = flags.edges,
                 .channel = flags.channel,
                 .language = language,
                 .token = flags.token,
                 .wait_for_channel = flags.should_wait},
                {.on_accepted = [this](const WatchAccepted& accepted, auto) { handle_accepted(accepted); },
                 .on_bundle = [this](const Bundle& bundle) { record_bundle(bundle); },
                 .on_interrupted = [this](const Error& cause) { warn_once(cause); },
                 .on_finished =
                     [this, on_finished = std::move(on_finished)](const std::optional<Error>& error) {
                       handle_finished(error);
                       on_finished();
                     },
                 .on_unreachable = [this](const Error& cause) { warn_once(cause); },
                 .on_loss = [this](const UnitsLost& loss) { report_loss(loss); }}) {}

  void print_report() {
    if (is_finished_ || !last_bundle_time_) return;
    record_gap();
    print_line_(flags_.is_json ? format_json() : format_line());
    interval_ = {};
  }

  bool is_finished() const { return is_finished_; }
  bool is_successful() const { return is_absent() || (incarnation_ != ChannelId::none && !has_failed_); }
  /// The channel lacks this default language.
  bool is_absent() const { return absence_.has_value(); }
  const std::optional<Error>& get_absence() const { return absence_; }

 private:
  void handle_accepted(const WatchAccepted& accepted) {
    is_interrupted_ = false;
    const ChannelId previous = std::exchange(incarnation_, accepted.cursor.incarnation);
    if (previous != ChannelId::none && previous != incarnation_) {
      spdlog::warn("{}: discontinuity: incarnation {} follows {}", language_, to_integer(incarnation_),
                   to_integer(previous));
    }
  }

  void report_loss(const UnitsLost& loss) const {
    for (const LostRange& range : loss.ranges) {
      spdlog::warn("{}: the {} from {:.3f} s to {:.3f} s is lost", language_,
                   range.source == Source::video ? "video" : "audio",
                   to_seconds(range.first_timestamp.time_since_epoch()),
                   to_seconds(range.end_timestamp.time_since_epoch()));
    }
  }

  void handle_finished(const std::optional<Error>& error) {
    print_report();
    is_finished_ = true;
    if (error && error->code == ErrorCode::unknown_language && flags_.languages.empty()) {
      absence_ = error;
      return;
    }
    has_failed_ |= error.has_value();
    error ? spdlog::error("{}: {}", language_, error->message) : spdlog::info("{}: end of stream", language_);
  }

  void warn_once(const Error& cause) {
    if (std::exchange(is_interrupted_, true)) return;
    spdlog::warn("{}: {}; retrying", language_,
                 incarnation_ != ChannelId::none ? cause.message
                                                 : add_tls_hint(cause.message, flags_.loop, "--ca-file"));
  }

  void record_gap() {
    if (last_bundle_time_)
      interval_.max_gap = std::max(interval_.max_gap, runtime_.now() - *last_bundle_time_);
  }

  void record_bundle(const Bundle& bundle) {
    record_gap();
    last_bundle_time_ = runtime_.now();
    for (const OutputUnit& caption : bundle.audio.captions) record_unit(caption, interval_.caption_count);
    for (const OutputUnit& packet : bundle.audio.packets) {
      record_unit(packet, interval_.audio_packet_count);
      if (!packet.epochs.empty()) epochs_.audio = packet.epochs.back();
      timestamp_ = packet.unit.timestamp;
    }
    if (bundle.video.frames.empty()) return;
    const OutputUnit& frame = bundle.video.frames.back();
    record_unit(frame, interval_.frame_count);
    if (!frame.epochs.empty()) epochs_.video = frame.epochs.back();
    timestamp_ = frame.unit.timestamp;
    for (const OutputUnit& packet : bundle.audio.packets) {
      interval_.max_skew = std::max(interval_.max_skew, abs(packet.unit.timestamp - timestamp_));
    }
  }

  void record_unit(const OutputUnit& output, uint64_t& count) {
    const Unit& unit = output.unit;
    ++count;
    interval_.byte_count += unit.payload.size();
    interval_.fallback_count += unit.has_flag(unit_flags::fallback) ? 1 : 0;
    if (compute_checksum(unit.payload) != unit.checksum) {
      has_failed_ = true;
      spdlog::error("{}: bad checksum: source={} sequence={}", language_, to_integer(unit.source),
                    unit.sequence);
    }
  }

  std::string format_line() const {
    const auto format_epoch = [](Epoch epoch) {
      return epoch == Epoch{} ? "raw" : fmt::format("{}.{}", epoch.term, epoch.counter);
    };
    return fmt::format(
        "{}/{} {:8.2f} s  frames {:2}  audio {:2}  captions {:2}  skew {:2} ms  gap {:4} ms  raw {:2}  "
        "epochs video {} audio {}",
        flags_.channel, language_, timestamp_.time_since_epoch() / 1.0s, interval_.frame_count,
        interval_.audio_packet_count, interval_.caption_count, interval_.max_skew / 1ms,
        interval_.max_gap / 1ms, interval_.fallback_count, format_epoch(epochs_.video),
        format_epoch(epochs_.audio));
  }

  std::string format_json() const {
    return nlohmann::ordered_json{{"channel", flags_.channel},
                                  {"language", language_},
                                  {"incarnation", to_integer(incarnation_)},
                                  {"timestamp_us", timestamp_.time_since_epoch().count()},
                                  {"frame_count", interval_.frame_count},
                                  {"audio_packet_count", interval_.audio_packet_count},
                                  {"caption_count", interval_.caption_count},
                                  {"fallback_count", interval_.fallback_count},
                                  {"byte_count", interval_.byte_count},
                                  {"skew_ms", to_milliseconds(interval_.max_skew)},
                                  {"gap_ms", to_milliseconds(interval_.max_gap)},
                                  {"video_epoch", {epochs_.video.term, epochs_.video.counter}},
                                  {"audio_epoch", {epochs_.audio.term, epochs_.audio.counter}}}
        .dump();
  }

  Runtime& runtime_;
  const WatchFlags& flags_;
  std::string language_;
  std::function<void(const std::string&)> print_line_;
  IntervalStatistics interval_;
  ChannelId incarnation_ = ChannelId::none;
  SourceTime timestamp_;
  PerSource<Epoch> epochs_;
  std::optional<Instant> last_bundle_time_;
  bool is_interrupted_ = false;
  bool is_finished_ = false;
  bool has_failed_ = false;
  std::optional<Error> absence_;
  Viewer viewer_;
};

void run_watch(const WatchFlags& flags) {
  configure_logging("watch", "info", LogFormat::text);
  EventLoop loop(flags.loop);
  std::exception_ptr output_error;
  const auto print_line = [&](const std::string& line) {
    try {
      print_output(line + '\n');
    } catch (const std::system_error&) {
      output_error = std::current_exception();
      loop.stop();
    }
  };
  std::list<OutputMonitor> monitors;
  std::vector<std::string> languages = flags.languages;
  if (languages.empty()) languages.assign(default_languages.begin(), default_languages.end());
  for (const std::string& language : languages) {
    monitors.emplace_back(loop, flags, language, print_line, [&] {
      if (std::ranges::all_of(monitors, &OutputMonitor::is_finished)) loop.stop();
    });
  }
  const PeriodicTimer report_timer(loop, report_interval, [&] {
    for (OutputMonitor& monitor : monitors) monitor.print_report();
  });
  const auto exit_timer = loop.create_timer([&] { loop.stop(); });
  if (flags.duration_s > 0) exit_timer->start_at(loop.now() + duration_cast<Duration>(flags.duration_s * 1s));
  for (const int signal_number : {SIGINT, SIGTERM}) loop.on_signal(signal_number, [&] { loop.stop(); });
  loop.run();
  if (output_error) std::rethrow_exception(output_error);
  if (const std::optional<Error>& error = monitors.front().get_absence();
      error && std::ranges::all_of(monitors, &OutputMonitor::is_absent))
    throw std::runtime_error(error->message + "; select some with --languages");
  if (!std::ranges::all_of(monitors, &OutputMonitor::is_successful)) throw CLI::RuntimeError(1);
}

}  // namespace

void add_watch_command(CLI::App& app) {
  const auto flags = std::make_shared<WatchFlags>();
  CLI::App* command =
      app.add_subcommand("watch", "Watch a channel and print one line per second and language");
  command->option_defaults()->always_capture_default();
  command->add_option("channel", flags->channel, "Channel name")->required();
  add_address_list_option(*command, "--edges", flags->edges, "HOST:PORT of edges");
  command
      ->add_option(
          "--languages", flags->languages,
          "Outputs to watch, comma-separated (default: those of es, fr, pt, it, de and ja that it has)")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_token_option(*command, flags->token, "Playback token");
  command->add_option("--duration-s", flags->duration_s, "Stop after this time; 0 watches to the end")
      ->check(CLI::Range(0.0, 1e9));
  command->add_flag("--wait", flags->should_wait, "Wait for the channel if it does not exist yet");
  command->add_flag("--json", flags->is_json, "Print one JSON object per line");
  add_client_tls_flags(*command, flags->loop);
  command->callback([flags] { run_watch(*flags); });
}

}  // namespace tracksplit
