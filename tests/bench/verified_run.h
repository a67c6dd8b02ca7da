#pragma once

#include <gmock/gmock.h>

#include "bench/output_verifier.h"
#include "bench/reference_output.h"
#include "bench/scenario_text.h"

namespace tracksplit::bench {

using ViolationCounts = std::map<std::string_view, uint64_t>;

inline ViolationCounts count_violations(const ViolationLog& violations) {
  ViolationCounts counts;
  for (size_t kind = 0; kind < violation_names.size(); ++kind) {
    if (violations.counts[kind] != 0) counts[violation_names[kind]] = violations.counts[kind];
  }
  return counts;
}

/// Feeds recorded histories of channel 0 to the checkers and meters that a real run uses.
struct VerifiedRun {
  static constexpr auto incarnation = static_cast<ChannelId>(7);

  /// `scenario_tail` is passed to make_scenario.
  explicit VerifiedRun(const std::string& scenario_tail = "", const std::string& languages = "['es']")
      : plan(make_scenario("languages = " + languages + "\n" + scenario_tail)) {
    cluster.set_ingest_address(0, "ingest");
  }

  std::vector<Bundle> make_bundles(const EpochSchedule& get_epoch = get_constant_epoch,
                                   size_t language_index = 0) const {
    return ReferenceOutput(channel, language_index, get_epoch).make_bundles();
  }

  /// `get_rejection` returns the reason for which a unit is rejected, if it is.
  void answer_units(const std::function<std::optional<RejectReason>(Source, uint64_t)>& get_rejection = {}) {
    for (const Source source : all_sources) {
      for (uint64_t sequence = 0; sequence < channel.get_unit_count(source); ++sequence) {
        const auto reason = get_rejection ? get_rejection(source, sequence) : std::nullopt;
        ledger.record_outcome(source, sequence, reason ? UnitOutcome::rejected : UnitOutcome::acknowledged,
                              reason);
      }
    }
  }

  /// Delivers each bundle `overhead` after its ideal time, but none during `stall`.
  void deliver_bundles(const std::vector<Bundle>& bundles, size_t language_index = 0) {
    OutputVerifier verifier(recorder, ledger, channel, language_index, 0us);
    const size_t index = verifier.add_incarnation(incarnation);
    verifier.handle_accepted(index, {incarnation, 0}, "edge");
    Duration now{};
    auto pending_notice = notice;
    for (const Bundle& bundle : bundles) {
      if (!bundle.video.frames.empty()) {
        const uint64_t sequence = bundle.video.frames.back().unit.sequence;
        now = std::max(now, channel.compute_frame_times(sequence, language_index).ideal_release + overhead);
      }
      if (stall.first <= now && now < stall.second) now = stall.second;
      if (pending_notice != nullptr && now >= pending_notice->time)
        verifier.handle_fault(std::exchange(pending_notice, nullptr));
      verifier.handle_bundle(index, bundle, now);
    }
    verifier.handle_end(index);
    verifier.close(std::max(now, plan.scenario.duration));
  }

  Measurements finish() {
    ledger.check_completeness({channel.get_unit_count(Source::video), channel.get_unit_count(Source::audio)});
    return merge_recorders({&recorder});
  }

  /// Acknowledges every unit and delivers `bundles`.
  Measurements measure_bundles(const std::vector<Bundle>& bundles) {
    answer_units();
    deliver_bundles(bundles);
    return finish();
  }
  ViolationCounts check_bundles(const std::vector<Bundle>& bundles) {
    return count_violations(measure_bundles(bundles).violations);
  }

  RunPlan plan;
  const ChannelModel& channel = plan.channels.front();
  ClusterState cluster{plan, true};
  HistoryTable histories{256};
  Recorder recorder{plan, cluster, histories, nullptr};
  ChannelLedger ledger{channel, recorder.measurements.violations};

  Duration overhead = 2ms;
  std::pair<Duration, Duration> stall{};
  std::shared_ptr<const FaultNotice> notice;
};

}  // namespace tracksplit::bench
