#pragma once

#include <gmock/gmock.h>

#include "adapters/links/link_pool.h"
#include "adapters/stage/synthetic_payload.h"
#include "adapters/stage/synthetic_work.h"
#include "base/core/checksum.h"
#include "processor_load/self_directory.h"
#include "protocol/peer/lease_messages.h"
#include "roles/processor/processor.h"
#include "simulation/simulated_executor.h"
#include "simulation/simulation.h"

namespace tracksplit {

inline constexpr const char* processor_address = "processor:7000";

/// The merger's side of the lease protocol. It records every answer.
class RecordingMerger {
 public:
  struct TimedResult {
    Duration time;
    WorkResult result;
  };

  RecordingMerger(Simulation& simulation, uint64_t id)
      : host(simulation.add_host("merger" + std::to_string(id))),
        simulation_(simulation),
        links_(host, {.node = NodeId{id}, .role = Role::merger},
               {.on_frame =
                    [this](Link&, const Frame& frame) {
                      EXPECT_TRUE(
                          (dispatch_frame<LeaseAccepted, LeaseRefused, LeaseWarm, WorkResult, ProcessorLoad>(
                              frame, [this](auto message) { this->record_message(std::move(message)); })));
                    },
                .on_up = [](Link&) {},
                .on_down = [](Link&, LinkLoss) {}}),
        link_(links_.dial_peer(processor_id, processor_address)) {
    EXPECT_TRUE(simulation.run_until([this] { return load.has_value(); }, 1s));
  }

  template <class Message>
  void send(const Message& message) {
    link_.send(message);
  }

  /// Returns the reason of the refusal, or "accepted".
  std::string offer_lease(const OfferLease& offer) {
    answers.erase(offer.lease);
    send(offer);
    EXPECT_TRUE(simulation_.run_until([&] { return answers.contains(offer.lease); }, 1s));
    return answers[offer.lease];
  }

  SimulatedRuntime& host;
  /// The last answer for each lease: "accepted", "warm" or the reason of a refusal.
  std::map<LeaseKey, std::string> answers;
  std::map<LeaseKey, std::vector<TimedResult>> results;
  std::optional<ProcessorLoad> load;
  int stage_error_count = 0;

 private:
  void record_message(const LeaseAccepted& accepted) { answers[accepted.lease] = "accepted"; }
  void record_message(const LeaseWarm& warm) { answers[warm.lease] = "warm"; }
  void record_message(const ProcessorLoad& new_load) { load = new_load; }
  void record_message(const WorkResult& result) {
    results[result.lease].push_back({simulation_.get_time(), result});
  }
  void record_message(const LeaseRefused& refused) {
    answers[refused.lease] = refused.reason;
    stage_error_count += refused.is_stage_error ? 1 : 0;
  }

  Simulation& simulation_;
  LinkPool links_;
  Link& link_;
};

inline OfferLease make_offer(uint64_t channel, const SyntheticWork& work = {},
                             uint64_t cost_microcores = 1000, Source source = Source::video) {
  return {.lease = {.channel = ChannelId{channel}, .epoch = {Term{1}, 1}},
          .channel_name = "channel" + std::to_string(channel),
          .track = {.name = "track",
                    .source = source,
                    .stage = make_synthetic_stage_config(work),
                    .cost_microcores = cost_microcores}};
}

inline Work make_work(const OfferLease& offer, Position position, uint8_t flags = 0) {
  const Bytes payload = generate_payload(to_integer(position), 100 + to_integer(position));
  return {.lease = offer.lease,
          .position = position,
          .unit = {.source = offer.track.source,
                   .flags = flags,
                   .timestamp = SourceTime(static_cast<int64_t>(position) * 33ms),
                   .duration_us = 33'000,
                   .checksum = compute_checksum(payload),
                   .payload = payload}};
}

/// One processor and one merger in simulated time.
struct ProcessorCluster {
  explicit ProcessorCluster(uint32_t core_count = 1, Source pool = Source::video,
                            uint32_t max_track_count = 0)
      : host(simulation.add_host("processor")),
        executor(host, core_count),
        processor(host, directory, executor,
                  {.node = {.name = "p0", .listen_address = processor_address},
                   .pool = pool,
                   .max_track_count = max_track_count}),
        merger(simulation, 2) {}

  Simulation simulation;
  SimulatedRuntime& host;
  SelfDirectory directory;
  SimulatedExecutor executor;
  Processor processor;
  RecordingMerger merger;
};

}  // namespace tracksplit
