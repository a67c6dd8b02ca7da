#include "bench/run_record.h"

#include <boost/pfr/core.hpp>
#include <nlohmann/json.hpp>

namespace tracksplit::bench {
namespace {

using nlohmann::json;

constexpr int record_version = 5;

template <class Value>
concept Optional = std::is_same_v<Value, std::optional<typename Value::value_type>>;
template <class Value>
concept Map = requires { typename Value::mapped_type; };
template <class Value>
concept Scalar = std::is_scalar_v<Value> || std::is_same_v<Value, std::string>;

// A record is JSON text in which a struct is the array of its fields, which keeps it small.
template <class Value>
json convert_to_json(const Value& value) {
  json result = json::array();
  if constexpr (Scalar<Value>) {
    result = value;
  } else if constexpr (std::is_same_v<Value, Duration>) {
    result = value.count();
  } else if constexpr (Optional<Value>) {
    result = value ? convert_to_json(*value) : json();
  } else if constexpr (Map<Value>) {
    for (const auto& [key, mapped] : value)
      result.push_back(json::array({convert_to_json(key), convert_to_json(mapped)}));
  } else if constexpr (std::ranges::range<Value>) {
    for (const auto& element : value) result.push_back(convert_to_json(element));
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { result.push_back(convert_to_json(field)); });
  }
  return result;
}

template <class Value>
void convert_from_json(const json& source, Value& value) {
  size_t index = 0;
  if constexpr (Scalar<Value> || std::is_same_v<Value, std::set<std::string>>) {
    source.get_to(value);
  } else if constexpr (std::is_same_v<Value, Duration>) {
    value = Duration(source.get<int64_t>());
  } else if constexpr (Optional<Value>) {
    if (!source.is_null()) convert_from_json(source, value.emplace());
  } else if constexpr (Map<Value>) {
    for (const json& entry : source) {
      typename Value::key_type key;
      convert_from_json(entry.at(0), key);
      convert_from_json(entry.at(1), value[key]);
    }
  } else if constexpr (std::ranges::range<Value>) {
    if constexpr (requires { value.resize(0); }) value.resize(source.size());
    for (auto& element : value) convert_from_json(source.at(index++), element);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { convert_from_json(source.at(index++), field); });
  }
}

void merge_usage(UsageMetrics& merged, const UsageMetrics& other) {
  for (const auto& [role, core_count] : other.cpu_cores) merged.cpu_cores[role] += core_count;
  for (const auto& [role, size] : other.peak_rss_bytes)
    merged.peak_rss_bytes[role] = std::max(merged.peak_rss_bytes[role], size);
  // Only one shard queries the nodes.
  if (!other.fenced_result_count) return;
  merged.stage_cores = other.stage_cores;
  merged.fenced_result_count = other.fenced_result_count;
  merged.samples = other.samples;
  merged.totals = other.totals;
}

void compare_histories(RunRecord& merged, const RunRecord& other) {
  for (const auto& [key, watched] : other.watched_histories) {
    // A bundle that the verifying viewer missed is already reported as a violation by its own shard.
    const auto summary = merged.verified_histories.find(key);
    if (summary == merged.verified_histories.end()) continue;
    const HistoryDigest verified = digest_summary(summary->second, watched.block_mask);
    if (verified.block_mask != watched.block_mask) continue;
    merged.compared_block_count += std::popcount(watched.block_mask);
    const bool has_other_end =
        verified.end_index && watched.end_index && verified.end_index != watched.end_index;
    if (verified.digest == watched.digest && !has_other_end) continue;
    merged.measurements.violations.add(
        Violation::divergent_history, get_channel_name(key.channel_index),
        "output={} of incarnation={} differs between shard={} and the verifying viewer", key.language_index,
        to_integer(key.incarnation), other.shard.index);
  }
}

}  // namespace

ShardSummary summarize_shard(const RunRecord& record) {
  const Measurements& measured = record.measurements;
  return {.index = record.shard.index,
          .paused_time = measured.generator_paused_time,
          .generator_lag_p99 = measured.generator_lag.get_percentile(0.99),
          .received_size = measured.received_size,
          .added_delay_p99 = measured.added_delay.get_percentile(0.99),
          .added_delay_p999 = measured.added_delay.get_percentile(0.999),
          .output_gap = measured.output_gap};
}

std::vector<FaultOutcome> plan_fault_outcomes(const RunPlan& plan) {
  std::vector<FaultOutcome> outcomes;
  for (const PlannedFault& fault : plan.faults) {
    FaultOutcome& outcome = outcomes.emplace_back();
    if (!fault.spec->targets_publishers) continue;
    outcome.time = fault.start;
    for (const uint32_t channel_index : fault.channels)
      outcome.targets.push_back(get_channel_name(channel_index));
  }
  return outcomes;
}

void store_histories(const HistorySummaries& histories, RunRecord& record) {
  for (const auto& [key, summary] : histories) {
    if (record.shard.has_channel(key.channel_index)) {
      record.verified_histories.emplace(key, summary);
    } else {
      record.watched_histories.emplace(key, digest_summary(summary));
    }
  }
}

std::string encode_record(const RunRecord& record) {
  const json document{{"version", record_version}, {"record", convert_to_json(record)}};
  return document.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

RunRecord decode_record(std::string_view text) {
  try {
    const json document = json::parse(text);
    if (document.at("version") != record_version) {
      throw std::runtime_error(
          fmt::format("record has version={}, expected {}", document["version"].dump(), record_version));
    }
    RunRecord record;
    convert_from_json(document.at("record"), record);
    return record;
  } catch (const json::exception& error) {
    throw std::runtime_error(fmt::format("not a shard record: {}", error.what()));
  }
}

RunRecord merge_records(const RunPlan& plan, std::vector<RunRecord> records) {
  std::ranges::sort(records, {}, [](const RunRecord& record) { return record.shard.index; });
  RunRecord merged{
      .scenario_name = plan.scenario.name, .seed = plan.scenario.seed, .faults = plan_fault_outcomes(plan)};
  merged.shard = records.at(0).shard;
  merged.clock_error = 0us;
  std::optional<uint32_t> previous_index;
  for (const RunRecord& record : records) {
    const uint32_t index = record.shard.index;
    merged.shard.index = index;
    if (record.scenario_name != merged.scenario_name || record.seed != merged.seed ||
        record.shard != merged.shard) {
      throw std::runtime_error(
          fmt::format("shard={} is from another run: scenario={:?} seed={} shard_count={}", index,
                      record.scenario_name, record.seed, record.shard.count));
    }
    if (std::exchange(previous_index, index) == index)
      throw std::runtime_error(fmt::format("shard={} has two records", index));
    merged.measurements.merge(record.measurements);
    merged.shard_summaries.push_back(summarize_shard(record));
    std::ranges::copy(record.merger_failures, std::back_inserter(merged.merger_failures));
    merged.verified_histories.insert(record.verified_histories.begin(), record.verified_histories.end());
    merge_usage(merged.usage, record.usage);
    for (const std::string& failure : record.failures)
      merged.failures.push_back(fmt::format("shard={}: {}", index, failure));
    const bool has_common_clock = merged.clock_error && record.clock_error &&
                                  record.reference_clock_address == records.front().reference_clock_address;
    merged.clock_error = has_common_clock ? std::max(merged.clock_error, record.clock_error) : std::nullopt;
  }
  for (const RunRecord& record : records) compare_histories(merged, record);
  merged.measurements.check_skipped_ranges();
  if (records.size() != merged.shard.count) {
    merged.failures.push_back(
        fmt::format("only {} of {} shards have a record", records.size(), merged.shard.count));
  }
  return merged;
}

}  // namespace tracksplit::bench
