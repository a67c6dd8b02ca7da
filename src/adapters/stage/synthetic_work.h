#pragma once

// The parameters and the timing of the synthetic stage.

#include <string_view>

#include "base/core/channel_config.h"

namespace tracksplit {

inline constexpr std::string_view synthetic_stage_kind = "synthetic";

/// In StageConfig::parameters each duration is an integer whose key has the suffix `_us`.
struct SyntheticWork {
  uint64_t seed = 1;
  /// Real computation per unit.
  Duration cpu{};
  /// Latency after the computation that holds no core.
  Duration delay{};
  /// Upper bound of a uniform extra delay per unit.
  Duration jitter{};
  /// Extra delay per unit during a burst.
  Duration burst_delay{};
  Duration burst_duration{};
  /// Mean of the exponential gaps between bursts; zero disables bursts.
  Duration burst_mean_interval{};
  /// Real computation per decode-only video frame.
  Duration decode_cpu{};
  /// From the start of each lease until it consumes its first unit, as for a program that loads a model.
  Duration startup{};
  /// Each `sentence_interval` of source time begins with a sentence of this duration, whose units are all
  /// answered at its end. The other units are not held.
  Duration sentence_duration{};
  /// At least `sentence_duration` is used.
  Duration sentence_interval{};
  /// If nonzero, this is a sentence stage. It answers a sentence's units at once as `continued`, except for
  /// the last, which takes this much longer, as a service would.
  Duration sentence_latency{};
  /// Video results also have the renditions of synthetic_renditions.h.
  bool has_lower_renditions = false;

  bool has_bursts() const { return burst_mean_interval > 0us && burst_duration > 0us; }
  bool has_sentences() const { return sentence_duration > 0us && sentence_latency > 0us; }
  bool operator==(const SyntheticWork&) const = default;
};

inline constexpr SyntheticWork default_video_work{.cpu = 50us, .delay = 150ms, .decode_cpu = 10us};
inline constexpr SyntheticWork default_audio_work{.cpu = 5us, .delay = 20ms};

/// Returns the stage that performs `work`, with its cost and its maximum latency.
StageConfig make_synthetic_stage_config(const SyntheticWork& work);

/// Parses StageConfig::parameters. Throws std::invalid_argument that names an unknown or invalid key.
SyntheticWork parse_synthetic_work(const std::string& parameters);

/// Whether make_synthetic_stage_config made `stage` with lower renditions. Placement calls it for every
/// track, so it does not parse the parameters.
bool has_synthetic_renditions(const StageConfig& stage);

/// Returns the delay, jitter and burst delay of the unit at `timestamp`, without `work.cpu`, in constant
/// time. `track_key` comes from derive_track_key.
Duration compute_synthetic_delay(const SyntheticWork& work, uint64_t track_key, SourceTime timestamp);

/// Returns the time since the latest sentence began. `work.sentence_duration` must not be zero.
Duration get_sentence_offset(const SyntheticWork& work, SourceTime timestamp);

}  // namespace tracksplit
