#pragma once

#include <deque>
#include <functional>
#include <map>

#include "bench/violations.h"
#include "protocol/client/client_messages.h"

namespace tracksplit::bench {

/// Compares the cues that the viewers of one broadcast get with those that the cluster has confirmed. Each
/// must arrive once, unchanged, with the first frame that reaches its timestamp. A viewer that starts later
/// must get the current one. Only a lost range of units excuses a missing cue.
class CueChecker {
 public:
  using Reporter = std::function<void(Violation kind, const std::string& detail)>;

  explicit CueChecker(Reporter report) : report_(std::move(report)) {}

  /// Returns the viewer's index.
  size_t add_viewer();
  void record_confirmation(const Cue& cue);
  void record_loss(const LostRange& range) { losses_.push_back(range); }
  void record_bundle(size_t viewer_index, const Bundle& bundle);
  /// Call it once, at the end. Returns the number of deliveries of confirmed cues that it has compared.
  size_t check_completeness() const;
  size_t get_confirmed_count() const { return confirmed_cues_.size(); }

 private:
  struct ViewerRecord {
    std::map<uint64_t, Cue> cues;
    /// What the viewer knows when it shows its first frame.
    TimelineState start_state;
    std::optional<SourceTime> first_frame_time;
    std::optional<SourceTime> last_frame_time;
  };

  bool is_lost(const Cue& cue) const;

  Reporter report_;
  std::map<uint64_t, Cue> confirmed_cues_;
  std::vector<LostRange> losses_;
  std::deque<ViewerRecord> viewers_;
};

}  // namespace tracksplit::bench
