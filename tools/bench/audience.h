#pragma once

#include "bench/load_context.h"
#include "bench/rendition_checker.h"
#include "bench/shaped_link.h"
#include "bench/viewer_meter.h"
#include "browser_client/browser_runtime.h"
#include "client/viewer.h"

namespace tracksplit::bench {

/// A small seeded generator whose sequence is the same on every platform.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t key) : key_(key) {}
  /// Returns a uniform number in [0, 1).
  double draw_uniform();

 private:
  uint64_t key_;
  uint64_t draw_count_ = 0;
};

/// Picks channels and languages for the viewers of one group. Immutable, so threads share it.
class OutputPicker {
 public:
  OutputPicker(const RunPlan& plan, const ViewerGroup& group);

  const ViewerGroup& get_group() const { return group_; }
  /// Returns nothing if no eligible channel is live.
  std::optional<uint32_t> pick_channel(SeededRandom& random,
                                       const std::function<bool(uint32_t)>& is_live) const;
  size_t pick_language(SeededRandom& random, const ChannelModel& channel) const;

 private:
  const ViewerGroup& group_;
  std::vector<double> channel_weights_;
  std::vector<double> cumulative_weights_;
};

/// One member of a viewer group. It checks its stream's order and compares it with the other viewers'.
class AudienceViewer final : public LoadClient {
 public:
  /// `viewer_index` is unique in the run; `is_live` must outlive the viewer.
  AudienceViewer(LoadContext& context, const OutputPicker& picker,
                 const std::function<bool(uint32_t)>& is_live, uint64_t viewer_index, Duration start_time);

  void handle_fault(const std::shared_ptr<const FaultNotice>& notice) override;
  void update_addresses() override;
  bool is_drained() const override;
  void close() override;

 private:
  struct Session {
    Session(Recorder& recorder, const ChannelModel& model, uint32_t language, ViewerKind kind, Duration now)
        : channel(model),
          language_index(language),
          meter(recorder, model, language, kind, now),
          stream(meter.get_subject(), recorder.measurements.violations) {}

    const ChannelModel& channel;
    uint32_t language_index;
    ViewerMeter meter;
    StreamChecker stream;
    /// An accepted viewer has one of these two.
    std::optional<HistoryChecker> history;
    std::unique_ptr<RenditionChecker> renditions;
    /// Null after a final refusal; the session then lasts as a gap.
    std::unique_ptr<Viewer> viewer;
  };

  Runtime& get_viewer_runtime();
  void start_session();
  void end_session();
  std::vector<std::string> get_edge_addresses() const;
  void handle_accepted(const WatchAccepted& accepted, const std::string& address);
  void handle_bundle(const Bundle& bundle);
  void handle_finished(const std::optional<Error>& error);
  void throttle_reading(const Bundle& bundle, Duration now);

  LoadContext& context_;
  BrowserRuntime browser_runtime_{context_.runtime};
  const OutputPicker& picker_;
  const std::function<bool(uint32_t)>& is_live_;
  uint64_t viewer_index_;
  SeededRandom random_;
  std::unique_ptr<Timer> session_timer_;
  /// Slow readers only.
  std::unique_ptr<Timer> read_timer_;
  /// Adaptive viewers only.
  std::unique_ptr<ShapedLink> link_;
  std::optional<Session> session_;
};

}  // namespace tracksplit::bench
