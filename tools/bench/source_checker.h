#pragma once

#include "base/core/rendition_index.h"
#include "bench/channel_model.h"
#include "bench/stream_checker.h"

namespace tracksplit::bench {

/// Checks one incarnation of one output against the source: each unit's timestamp and content, recomputed
/// from the seed, and the pairing of audio with video.
class SourceChecker {
 public:
  SourceChecker(const ChannelModel& channel, size_t language_index, std::string subject,
                ViolationLog& violations)
      : channel_(channel),
        language_index_(language_index),
        subject_(std::move(subject)),
        violations_(violations) {}

  /// Returns false if the bundle has a unit that the source never sent.
  bool check_bundle(const Bundle& bundle, RenditionIndex rendition = best_rendition);
  /// The same for a bundle that a splice may have trimmed, and whose pairing is therefore not checked.
  bool check_units(const Bundle& bundle, RenditionIndex rendition = best_rendition);

 private:
  /// The epochs of a unit's first and second stage.
  using EpochChain = std::array<Epoch, 2>;

  bool check_identity(const Unit& unit, Source source);
  void check_pairing(const Bundle& bundle);
  void check_content(const OutputUnit& output, Stage stage, RenditionIndex rendition);
  uint64_t compute_payload_key(Stage stage, uint64_t sequence, const EpochChain& epochs);
  uint64_t compute_decoder_state(uint64_t sequence);

  const ChannelModel& channel_;
  size_t language_index_;
  std::string subject_;
  ViolationLog& violations_;

  uint64_t decoder_state_ = 0;
  /// The number of source frames that decoder_state_ accounts for.
  uint64_t decoded_frame_count_ = 0;
  /// By stage: the two most recent distinct chains, to recognize a result that carries a newer epoch's label.
  std::array<std::array<EpochChain, 2>, stage_count> recent_epochs_{};
  /// No later packet may be below the pairing end of a released frame.
  std::optional<SourceTime> last_pairing_end_;
  /// No later frame may be within max_skew of a packet that was released alone.
  std::optional<SourceTime> last_unpaired_packet_;
};

}  // namespace tracksplit::bench
