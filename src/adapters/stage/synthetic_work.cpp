#include "adapters/stage/synthetic_work.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "adapters/stage/synthetic_payload.h"

namespace tracksplit {
namespace {

struct DurationField {
  std::string_view key;
  Duration SyntheticWork::*member;
};

constexpr std::array duration_fields{
    DurationField{"cpu_us", &SyntheticWork::cpu},
    DurationField{"delay_us", &SyntheticWork::delay},
    DurationField{"jitter_us", &SyntheticWork::jitter},
    DurationField{"burst_delay_us", &SyntheticWork::burst_delay},
    DurationField{"burst_duration_us", &SyntheticWork::burst_duration},
    DurationField{"burst_mean_interval_us", &SyntheticWork::burst_mean_interval},
    DurationField{"decode_cpu_us", &SyntheticWork::decode_cpu},
    DurationField{"startup_us", &SyntheticWork::startup},
    DurationField{"sentence_duration_us", &SyntheticWork::sentence_duration},
    DurationField{"sentence_interval_us", &SyntheticWork::sentence_interval},
    DurationField{"sentence_latency_us", &SyntheticWork::sentence_latency},
};

constexpr Duration max_field_value = 24h;
constexpr std::string_view renditions_key = "lower_renditions";

/// Separates the random draws that share a track key.
enum class Draw : uint8_t { jitter, first_burst, last_burst };

/// Returns a uniform number in [0, 1).
double draw_uniform(uint64_t track_key, Draw draw, int64_t index) {
  const uint64_t key = combine_keys(combine_keys(track_key, to_integer(draw)), static_cast<uint64_t>(index));
  return static_cast<double>(key >> 11) * 0x1p-53;
}

/// Burst starts are a Poisson process, so the gaps between bursts are exponential. Time is cut into slots of
/// one burst duration; only the first start in the slot of `timestamp` and the last start in the slot before
/// it can cover `timestamp`, and each of them is one exponential draw from its end of the slot.
bool is_in_burst(const SyntheticWork& work, uint64_t track_key, SourceTime timestamp) {
  const int64_t slot_us = work.burst_duration.count();
  const int64_t time_us = timestamp.time_since_epoch().count();
  const int64_t offset_us = (time_us % slot_us + slot_us) % slot_us;
  const int64_t slot = (time_us - offset_us) / slot_us;
  const auto draw_gap_us = [&](Draw draw, int64_t index) {
    return -std::log1p(-draw_uniform(track_key, draw, index)) * work.burst_mean_interval.count();
  };
  if (draw_gap_us(Draw::first_burst, slot) <= offset_us) return true;
  const double first_start_us = draw_gap_us(Draw::first_burst, slot - 1);
  if (first_start_us >= slot_us) return false;
  return std::max(first_start_us, slot_us - draw_gap_us(Draw::last_burst, slot - 1)) > offset_us;
}

Duration compute_hold_time(const SyntheticWork& work, SourceTime timestamp) {
  if (work.sentence_duration == 0us || work.has_sentences()) return 0us;
  return std::max(work.sentence_duration - get_sentence_offset(work, timestamp), 0us);
}

}  // namespace

Duration get_sentence_offset(const SyntheticWork& work, SourceTime timestamp) {
  const Duration interval = std::max(work.sentence_interval, work.sentence_duration);
  return (timestamp.time_since_epoch() % interval + interval) % interval;
}

StageConfig make_synthetic_stage_config(const SyntheticWork& work) {
  nlohmann::json parameters{{"seed", work.seed}};
  for (const auto& field : duration_fields) {
    if (work.*field.member != 0us) parameters[std::string(field.key)] = (work.*field.member).count();
  }
  const Duration answer_time = work.cpu + work.delay + work.jitter +
                               (work.has_bursts() ? work.burst_delay : 0us) +
                               (work.has_sentences() ? work.sentence_latency : 0us);
  if (work.has_lower_renditions) parameters[std::string(renditions_key)] = true;
  return {.kind = std::string(synthetic_stage_kind),
          .parameters = parameters.dump(),
          .cpu_per_unit = work.cpu,
          .max_latency = answer_time + work.sentence_duration,
          .decode_cpu_per_unit = work.decode_cpu,
          .max_replay_time = work.has_sentences() ? work.startup + answer_time : 0us};
}

SyntheticWork parse_synthetic_work(const std::string& parameters) {
  const auto object = nlohmann::json::parse(parameters.empty() ? "{}" : parameters, nullptr, false);
  if (!object.is_object()) throw std::invalid_argument("synthetic stage parameters are not a JSON object");
  SyntheticWork work;
  for (const auto& [key, value] : object.items()) {
    const auto* const field = std::ranges::find(duration_fields, key, &DurationField::key);
    if (key == "seed") {
      if (!value.is_number_integer()) throw std::invalid_argument("synthetic stage seed is not an integer");
      work.seed = value.get<uint64_t>();
    } else if (key == renditions_key) {
      if (!value.is_boolean())
        throw std::invalid_argument(fmt::format("synthetic stage parameter {} is not a boolean", key));
      work.has_lower_renditions = value.get<bool>();
    } else if (field == duration_fields.end()) {
      throw std::invalid_argument(fmt::format("unknown synthetic stage parameter {:?}", key));
    } else if (!value.is_number_unsigned() || value.get<uint64_t>() > uint64_t{max_field_value.count()}) {
      throw std::invalid_argument(fmt::format("synthetic stage parameter {} is not an integer from 0 to {}",
                                              key, max_field_value.count()));
    } else {
      work.*field->member = Duration(value.get<int64_t>());
    }
  }
  return work;
}

bool has_synthetic_renditions(const StageConfig& stage) {
  return stage.kind == synthetic_stage_kind && stage.parameters.find(renditions_key) != std::string::npos;
}

Duration compute_synthetic_delay(const SyntheticWork& work, uint64_t track_key, SourceTime timestamp) {
  Duration delay = work.delay + compute_hold_time(work, timestamp);
  if (work.jitter > 0us) {
    const double share = draw_uniform(track_key, Draw::jitter, timestamp.time_since_epoch().count());
    delay += std::chrono::duration_cast<Duration>(work.jitter * share);
  }
  if (work.has_bursts() && is_in_burst(work, track_key, timestamp)) delay += work.burst_delay;
  return delay;
}

}  // namespace tracksplit
