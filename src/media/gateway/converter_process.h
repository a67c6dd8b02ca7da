#pragma once

#include "adapters/stage/program_launcher.h"
#include "base/net/frame_splitter.h"
#include "media/gateway/conversion_history.h"

namespace tracksplit {

/// What the converters of one gateway share.
struct ConverterPool {
  ProgramLauncher& launcher;
  std::filesystem::path program;
  double max_cores = 0;
  double reserved_cores = 0;

  bool has_capacity(double cores) const { return reserved_cores + cores <= max_cores; }
};

/// A running tracksplit-converter and its reservation. Codecs run there, so they can neither block nor crash
/// the ingest.
class ConverterProcess {
 public:
  /// `on_change` runs after new results or the failure, and may destroy this object. Throws MediaError.
  ConverterProcess(ConverterPool& pool, std::function<void()> on_change);
  ConverterProcess(const ConverterProcess&) = delete;
  ConverterProcess& operator=(const ConverterProcess&) = delete;
  ~ConverterProcess();

  /// Replaces the reservation. Returns false, and keeps the previous one, if the pool has too few free cores.
  bool reserve_cores(double cores);
  void send_request(const ConversionRequest& request);
  /// Drops the results of the requests so far.
  void discard_results();
  std::optional<ConversionResult> take_result();
  /// Declares a process that hangs failed. Must be called periodically, with the observed time.
  void check_progress(Instant now);

  /// After a failure, continues in a new process without losing a frame. Returns false if the history is
  /// incomplete, or if the previous such attempt has failed: the input may be the cause. Throws MediaError.
  bool restart_process();

  size_t get_unanswered_count() const { return unanswered_count_ + replayed_count_; }
  /// Why no further result will come.
  const std::optional<std::string>& get_failure() const { return failure_; }

 private:
  /// For the next output of the process.
  struct Wait {
    Instant start_time;
    Duration start_cpu_time{};
    Instant last_activity_time;
    Duration last_cpu_time{};
  };

  void start_process();
  void record_failure(std::string_view cause);
  void handle_events();
  void read_results();
  void handle_result(ConversionResult result);
  void flush_requests();

  ConverterPool& pool_;
  std::function<void()> on_change_;
  std::unique_ptr<StageProgram> program_;
  double cores_ = 0;
  ByteQueue requests_;
  FrameSplitter splitter_;
  std::deque<ConversionResult> results_;
  size_t unanswered_count_ = 0;
  size_t discarded_count_ = 0;
  ConversionHistory history_;
  /// Of the requests that the previous process has answered: how many this one has not, and their new frames.
  size_t replayed_count_ = 0;
  std::vector<MediaFrame> replayed_frames_;
  /// The latest restart has succeeded after this many further results.
  size_t retried_count_ = 0;
  std::optional<Wait> wait_;
  bool has_answered_ = false;
  std::optional<std::string> failure_;
};

}  // namespace tracksplit
