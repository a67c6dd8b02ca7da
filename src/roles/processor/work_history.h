#pragma once

#include <optional>

#include "adapters/stage/stage.h"
#include "base/core/sliding_window.h"

namespace tracksplit {

/// The most units, and payload bytes, that one lease may have waiting or in progress.
inline constexpr size_t max_pending_unit_count = 4096;
inline constexpr size_t max_pending_byte_count = 128 * 1024 * 1024;

/// The input of one lease and its results, until they are committed and min_replay_duration old. It checks
/// and bounds the input, and decides whether a new leader may have the results. It performs no I/O.
///
/// A leader sends units before they commit, so a new leader's log may lack some:
///   1. Leader A sends the units at positions 7 and 8, and fails when only 7 is replicated.
///   2. The stage, which may look ahead, computes the result for 7 from both.
///   3. A new publisher sends another unit, which leader B logs at position 8.
/// Neither result may be used. So after rewind_to_watermark(), all are withheld until every consumed unit has
/// matched.
class WorkHistory {
 public:
  /// Returns why the unit violates the lease protocol or a limit, or differs from the one that it repeats.
  std::optional<std::string> find_input_error(const Work& work) const;
  /// Takes a unit without an input error. Returns false if the stage has already consumed it.
  bool add_input(const Work& work);
  void add_result(StageResult result, Instant now);
  void finish_decode_only_units(size_t unit_count);
  /// Forgets the units below `position` whose results are old enough, and the oldest ones beyond the limits.
  void drop_committed(Position position, Instant now);

  /// Expects the input again from `watermark`. Returns false if the history does not reach that position.
  /// Without a watermark, it returns whether the history is empty.
  bool rewind_to_watermark(std::optional<Position> watermark);
  /// The current leader has sent everything that the stage has consumed.
  bool is_input_confirmed() const { return next_position_ == entries_.get_end(); }
  /// The results that the current leader has not committed, in order.
  std::vector<StageResult> list_results() const;

  size_t get_pending_count() const { return pending_count_; }
  size_t get_undecoded_count() const { return undecoded_count_; }

 private:
  struct Entry {
    uint64_t input_fingerprint = 0;
    uint32_t input_size = 0;
    std::optional<StageResult> result;
    Instant result_time;
  };

  /// The decode-only units that are not consumed yet come first.
  SlidingWindow<Entry, Position> entries_;
  Position next_position_{};
  Position first_needed_position_{};
  size_t undecoded_count_ = 0;
  size_t pending_count_ = 0;
  size_t pending_byte_count_ = 0;
  size_t result_byte_count_ = 0;
  bool has_input_ = false;
  bool has_live_input_ = false;
};

}  // namespace tracksplit
