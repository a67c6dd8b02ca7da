#pragma once

#include "bench/sequence_set.h"
#include "bench/violations.h"
#include "protocol/client/client_messages.h"

namespace tracksplit::bench {

/// Returns the epoch of the stage at `depth`; zero if that stage fell back or is not listed.
inline Epoch get_stage_epoch(const OutputUnit& unit, size_t depth) {
  return depth < unit.epochs.size() ? unit.epochs[depth] : Epoch{};
}

/// Checks what any viewer can check without the source: continuity, order, skew, checksums, epoch order and
/// decodability. It follows one viewer across reconnects and takeovers.
class StreamChecker {
 public:
  /// A splice ends after this many bundles even if a track stays silent. They last about max_caption_lag.
  static constexpr uint64_t max_splice_bundle_count = 1024;

  /// `subject` names the viewer in violations.
  StreamChecker(std::string subject, ViolationLog& violations)
      : subject_(std::move(subject)), violations_(violations) {}

  /// Starts a stream at `cursor`. Another incarnation is the generation of a lossy takeover.
  void handle_accepted(const Cursor& cursor);
  /// Returns the largest distance between the bundle's frame and its packets, if it has both.
  std::optional<Duration> check_bundle(const Bundle& bundle);
  /// The next video must start with a keyframe.
  void reset_decoder() { reference_.reset(); }
  /// The edge has announced that it omits the next `bundle_count` bundles.
  void skip_bundles(uint64_t bundle_count) {
    cursor_.next_bundle += bundle_count;
    reset_decoder();
    for (TrackState* track : {&video_, &audio_, &captions_}) track->next_sequence.reset();
  }
  /// Returns the units that splices have skipped since the last call, and which the cluster must have
  /// rejected.
  std::vector<std::pair<Source, SequenceSet::Range>> take_skipped_ranges() {
    return std::exchange(skipped_ranges_, {});
  }
  /// Whether the next bundle may be trimmed for this viewer alone.
  bool is_splicing() const {
    return cursor_.next_bundle < splice_end_ &&
           (video_.is_spliced || audio_.is_spliced || captions_.is_spliced);
  }

  const Cursor& get_cursor() const { return cursor_; }

 private:
  struct TrackState {
    std::optional<SourceTime> last_timestamp;
    std::array<Epoch, max_stage_depth> last_epochs{};
    std::optional<uint64_t> next_sequence;
    /// The track has had no unit since an acceptance after a lossy takeover.
    bool is_spliced = false;
  };
  struct ReferenceFrame {
    uint64_t sequence = 0;
    Epoch epoch;
  };

  void check_checksum(const Unit& unit, std::string_view kind);
  void check_unit(const OutputUnit& output, std::string_view kind, TrackState& state);
  void check_decodability(const std::vector<OutputUnit>& frames);

  std::string subject_;
  ViolationLog& violations_;
  Cursor cursor_;
  bool has_takeover_ = false;
  BundleIndex splice_end_ = 0;
  std::vector<std::pair<Source, SequenceSet::Range>> skipped_ranges_;
  TrackState video_;
  TrackState audio_;
  TrackState captions_;
  std::optional<ReferenceFrame> reference_;
};

}  // namespace tracksplit::bench
