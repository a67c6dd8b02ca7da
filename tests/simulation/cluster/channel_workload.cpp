#include "simulation/cluster/channel_workload.h"

#include "base/core/check.h"

namespace tracksplit {
namespace {

/// A viewer that has received nothing for this long is not following the live stream.
constexpr Duration max_healthy_gap = 200ms;
/// The skew within a bundle.
constexpr Duration playout_delay_tolerance = max_skew;

}  // namespace

ChannelWorkload::ChannelWorkload(Simulation& simulation, SimulatedCluster& cluster, WorkloadOptions options,
                                 LogChecker& log, Violations& violations)
    : simulation_(simulation),
      cluster_(cluster),
      options_(std::move(options)),
      log_(log),
      violations_(violations),
      checker_(predict_channel_config(options_.request, cluster.get_options().policy.pipelines,
                                      cluster.get_options().policy.retention),
               log, violations),
      publisher_host_(simulation.add_host(options_.request.name + ".publisher")),
      viewer_host_(simulation.add_host(options_.request.name + ".viewers")),
      holders_(simulation, cluster, publisher_host_),
      admission_retry_timer_(publisher_host_.create_timer([this] { start_publisher(); })) {
  cluster.add_entry_observer(std::bind_front(&ChannelWorkload::handle_entry, this));
  if (options_.cue_interval > 0us)
    cues_.emplace(simulation, cluster, options_.request.name, options_.cue_interval, violations);
  if (options_.start_delay == 0us) {
    start_publisher();
  } else {
    admission_retry_timer_->start_at(publisher_host_.now() + options_.start_delay);
  }
}

void ChannelWorkload::add_live_viewer() {
  if (!incarnations_.empty())
    add_viewer(simulation_.get_random().draw_index(get_config().outputs.size()), std::nullopt);
}

void ChannelWorkload::add_late_reader() {
  if (incarnations_.size() != 1) return;
  add_viewer(0, Cursor{current_incarnation_, 0});
  late_reader_ = &viewers_.back();
}

void ChannelWorkload::restart_publisher() {
  if (!generator_) return;
  generator_.reset();
  holders_.record_publisher_end();
  start_publisher();
}

size_t ChannelWorkload::count_takeovers() const {
  size_t count = 0;
  for (const ChannelId channel : incarnations_) count += log_.count_takeovers(channel);
  return count;
}

size_t ChannelWorkload::count_lossy_takeovers() const {
  size_t count = 0;
  for (const ChannelId channel : incarnations_) count += log_.count_lossy_takeovers(channel);
  return count;
}

bool ChannelWorkload::is_healthy() const {
  return generator_ && std::ranges::all_of(viewers_, [this](const ViewerRecord& record) {
           if (!record.is_pinned || log_.find_channel(record.history.incarnation) != current_incarnation_ ||
               record.has_expired)
             return true;
           return record.last_bundle_time &&
                  simulation_.get_time() - *record.last_bundle_time < max_healthy_gap &&
                  !record.is_last_bundle_raw;
         });
}

void ChannelWorkload::end_stream() {
  if (!generator_) return;
  stream_end_time_ = simulation_.get_time();
  generator_.reset();
  publisher_->finish();
}

bool ChannelWorkload::are_live_clients_finished() const {
  const auto is_finished = [this](const ViewerRecord& record) {
    return record.is_finished || &record == late_reader_;
  };
  return is_publisher_finished_ && std::ranges::all_of(viewers_, is_finished);
}

bool ChannelWorkload::is_finished() const {
  return is_publisher_finished_ && std::ranges::all_of(viewers_, &ViewerRecord::is_finished);
}

void ChannelWorkload::check_end_state() {
  if (!is_publisher_finished_) {
    violations_.add("stalled_publisher", "name={} has not finished: buffered_size={}", options_.request.name,
                    publisher_->get_buffered_size());
  }
  if (get_outcome_count(UnitOutcome::unknown) > 0 && !lacks_capacity_ && incarnations_.size() == 1) {
    violations_.add("unknown_outcome",
                    "name={} has unit_count={} units without an outcome and no final refusal",
                    options_.request.name, get_outcome_count(UnitOutcome::unknown));
  }
  check_lost_units_are_kept();
  if (cues_ && incarnations_.size() == 1) cues_->get_checker().check_completeness();
  for (const ViewerRecord& record : viewers_) {
    checker_.check_completeness(record.history, record.is_finished && !record.has_expired);
    if (record.is_finished) continue;
    violations_.add("stalled_viewer",
                    "name={} viewer={} incarnation={} output={} is_pinned={} has not finished: "
                    "next_bundle={} takeovers={}",
                    options_.request.name, record.history.viewer_index,
                    to_integer(record.history.incarnation), record.history.output_index, record.is_pinned,
                    record.viewer->get_cursor().value_or(Cursor{}).next_bundle, count_takeovers());
  }
}

void ChannelWorkload::check_lost_units_are_kept() {
  std::set<UnitKey> units = checker_.list_lost_units();
  if (units.empty() || may_have_expired(0us) || cluster_.count_wiped_replicas(current_incarnation_) > 1 ||
      log_.has_rollback())
    return;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    for (const auto& [id, replica] : node.data.disk.replicas) {
      if (replica.config.request.name != options_.request.name) continue;
      for (const LogEntry& entry : replica.entries) {
        if (const auto* record = std::get_if<UnitRecord>(&entry.record)) units.erase(UnitKey(record->unit));
      }
    }
  }
  if (units.empty()) return;
  violations_.add("discarded_unit",
                  "name={} source={} sequence={} unit_count={} is acknowledged and retained, but on no disk",
                  options_.request.name, to_integer(units.begin()->source), units.begin()->sequence,
                  units.size());
}

void ChannelWorkload::start_publisher() {
  publisher_ = std::make_unique<Publisher>(
      publisher_host_,
      PublisherOptions{.addresses = cluster_.list_client_addresses(Role::ingest),
                       .channel = options_.request,
                       .is_backup = options_.is_backup},
      Publisher::Handlers{
          .on_accepted =
              [this](ChannelId incarnation, const std::string& address) {
                spdlog::debug("publisher accepted: channel={} address={}", to_integer(incarnation), address);
                handle_accepted(incarnation);
                const std::string ingest_name = address.substr(0, address.find(':'));
                service_.record_nodes(Role::ingest, {ingest_name});
                holders_.record_connection(ingest_name);
              },
          .on_outcome = [this](const Unit& unit, UnitOutcome outcome,
                               std::optional<RejectReason>) { handle_outcome(unit, outcome); },
          .on_finished = [this](const std::optional<Error>& error) { handle_publisher_end(error); },
          .on_interrupted =
              [this](const Error& cause) {
                spdlog::debug("publisher interrupted: {}", cause.message);
                if (cause.code == ErrorCode::sequence_gap && !log_.may_diverge(current_incarnation_))
                  violations_.add("protocol_error", "name={} publisher: {}", options_.request.name,
                                  cause.message);
              },
          .on_suspension =
              [this](const ChannelSuspension& suspension) {
                service_.record_suspension(!suspension.reason.empty(), simulation_.get_time());
              },
          .on_cue_outcome =
              [this](const Cue& cue, const std::string& refusal) {
                if (refusal.empty()) cues_->get_checker().record_confirmation(cue);
              },
      });
}

void ChannelWorkload::handle_outcome(const Unit& unit, UnitOutcome outcome) {
  ++outcome_counts_[to_integer(outcome)];
  checker_.record_outcome(current_incarnation_, unit, outcome);
  service_.record_outcome(publish_times_.at(UnitKey(unit)), simulation_.get_time());
  if (outcome == UnitOutcome::acknowledged) holders_.record_acknowledgement(unit);
}

void ChannelWorkload::handle_entry(NodeId node, ChannelId channel, LogIndex index, const LogEntry& entry) {
  const auto* generation = std::get_if<GenerationRecord>(&entry.record);
  const auto* loss = std::get_if<LossRecord>(&entry.record);
  if (generation == nullptr && loss == nullptr) return;
  const SimulatedDisk::Replica& replica = cluster_.find_node(node)->data.disk.replicas.at(channel);
  if (replica.config.request.name != options_.request.name ||
      !handled_entries_.emplace(channel, EntryId{entry.term, index}).second)
    return;
  if (generation != nullptr) {
    log_.record_takeover(channel, entry.term, replica.get_last_entry().term, *generation);
    return holders_.record_takeover(channel, *generation);
  }
  for (const LostRange& range : loss->ranges) {
    checker_.record_loss(channel, range, std::bind_front(&UnitHolders::find_holder, &holders_));
    if (cues_) cues_->get_checker().record_loss(range);
  }
}

void ChannelWorkload::handle_accepted(ChannelId incarnation) {
  if (current_incarnation_ != ChannelId::none && incarnation != current_incarnation_ &&
      !log_.has_end(current_incarnation_) && get_outcome_count(UnitOutcome::acknowledged) > 0) {
    violations_.add("forked_broadcast",
                    "name={} continues in incarnation={}, although incarnation={} has not ended",
                    options_.request.name, to_integer(incarnation), to_integer(current_incarnation_));
  }
  if (std::exchange(current_incarnation_, incarnation) == ChannelId::none) {
    service_ = {.name = options_.request.name,
                .first_incarnation = incarnation,
                .keyframe_interval = options_.source.keyframe_interval,
                .admission_time = simulation_.get_time()};
  }
  if (!generator_ && !is_stream_ended()) {
    // See UnitKey.
    PerSource<SourceRate> rates = options_.request.rates;
    for (const Source source : all_sources) rates[source].unit_interval += Duration(session_count_);
    ++session_count_;
    generator_.emplace(publisher_host_, rates, options_.source, [this](const Unit& unit) {
      if (cues_) cues_->send_due_cue(*publisher_, unit);
      TRACKSPLIT_CHECK(publisher_->publish(unit));
      checker_.record_published_unit(unit);
      holders_.sample_faults();
      publish_times_.emplace(UnitKey(unit), simulation_.get_time());
      if (options_.request.playout_delay > 0us)
        capture_times_.emplace(UnitKey(unit), simulation_.get_time() - generator_->get_unit_age());
    });
  }
  if (!incarnations_.insert(incarnation).second) return;
  incarnation_start_time_ = simulation_.get_time();
  for (size_t output_index = 0; output_index < get_config().outputs.size(); ++output_index) {
    add_viewer(output_index, Cursor{incarnation, 0});
  }
  if (options_.has_live_viewer && incarnations_.size() == 1) add_live_viewer();
}

void ChannelWorkload::handle_publisher_end(const std::optional<Error>& error) {
  const bool is_exhausted = error && error->code == ErrorCode::capacity_exhausted;
  // Admission may refuse a new channel while nodes are down.
  if (is_exhausted && !options_.may_be_refused && !generator_ && !is_stream_ended()) {
    spdlog::debug("publisher refused: {}", error->message);
    return admission_retry_timer_->start_at(publisher_host_.now() + 200ms);
  }
  is_publisher_finished_ = true;
  holders_.record_publisher_end();
  generator_.reset();
  if (is_exhausted && (incarnations_.empty() ? options_.may_be_refused : options_.may_be_ended)) {
    lacks_capacity_ = true;
    stream_end_time_ = service_.forced_end_time = simulation_.get_time();
    return;
  }
  if (error) {
    violations_.add("publisher_failed", "name={} code={} message={}", options_.request.name,
                    to_integer(error->code), error->message);
  }
}

void ChannelWorkload::add_viewer(size_t output_index, std::optional<Cursor> cursor) {
  ViewerRecord& record = viewers_.emplace_back();
  const size_t number = viewers_.size() - 1;
  record.history = {.viewer_index = number, .output_index = output_index, .is_recording = cursor.has_value()};
  record.is_pinned = cursor.has_value();
  if (cues_) cues_->get_checker().add_viewer();
  record.cursor_time = incarnation_start_time_;
  record.start_time = simulation_.get_time();
  if (cursor) checker_.record_acceptance(record.history, cursor->incarnation);
  record.viewer = std::make_unique<Viewer>(
      viewer_host_,
      ViewerOptions{.addresses = cluster_.list_client_addresses(Role::edge),
                    .channel = options_.request.name,
                    .language = get_config().outputs[output_index].language,
                    .cursor = cursor,
                    .pin_incarnation = record.is_pinned,
                    .wait_for_channel = true},
      Viewer::Handlers{
          .on_accepted =
              [this, &record, number](const WatchAccepted& accepted, const std::string& address) {
                spdlog::debug("viewer {} accepted: channel={} next_bundle={} address={}", number,
                              to_integer(accepted.cursor.incarnation), accepted.cursor.next_bundle, address);
                checker_.record_acceptance(record.history, accepted.cursor.incarnation);
              },
          .on_bundle = [this, &record](const Bundle& bundle) { handle_bundle(record, bundle); },
          .on_interrupted =
              [this, &record, number](const Error& cause) {
                spdlog::debug("viewer {} interrupted: {}", number, cause.message);
                if (cause.code == ErrorCode::unknown_channel && may_channel_be_removed()) {
                  handle_viewer_end(record, cause);
                  return record.viewer.reset();
                }
                if (cause.code != ErrorCode::malformed_message) return;
                violations_.add("protocol_error", "name={} viewer={}: {}", options_.request.name, number,
                                cause.message);
              },
          .on_finished = [this,
                          &record](const std::optional<Error>& error) { handle_viewer_end(record, error); },
          .on_suspension =
              [this, &record](const ChannelSuspension& suspension) {
                if (record.is_suspended != suspension.reason.empty()) return;
                record_gap(record);
                record.is_suspended = !record.is_suspended;
                record.notice_time = simulation_.get_time();
              },
          .on_loss =
              [&record](const UnitsLost& loss) {
                std::ranges::copy(loss.ranges, std::back_inserter(record.history.announced_losses));
              },
      });
}

void ChannelWorkload::record_gap(ViewerRecord& record) const {
  if (!record.last_bundle_time || record.is_suspended) return;
  const Duration start = std::max(*record.last_bundle_time, record.notice_time);
  if (simulation_.get_time() - start <= record.longest_gap) return;
  record.longest_gap_start = start;
  record.longest_gap = simulation_.get_time() - start;
}

void ChannelWorkload::handle_bundle(ViewerRecord& record, const Bundle& bundle) {
  checker_.record_bundle(record.history, bundle);
  if (cues_) cues_->get_checker().record_bundle(record.history.viewer_index, bundle);
  const Duration time = simulation_.get_time();
  record_gap(record);
  record.last_bundle_time = time;
  for (const OutputUnit& frame : bundle.video.frames) check_playout_delay(frame.unit);
  for (const OutputUnit& packet : bundle.audio.packets) check_playout_delay(packet.unit);
  // A later bundle follows every frame of this one in the log.
  for (const OutputUnit& frame : bundle.video.frames) {
    const auto published = publish_times_.find(UnitKey(frame.unit));
    if (published == publish_times_.end()) continue;
    record.cursor_time = std::max(record.cursor_time, published->second);
    if (published->second >= record.start_time && !frame.unit.has_flag(unit_flags::decode_only))
      record.longest_delay = std::max(record.longest_delay, time - published->second);
  }
  const auto is_raw = [](const OutputUnit& output) { return output.unit.has_flag(unit_flags::fallback); };
  record.is_last_bundle_raw = std::ranges::any_of(bundle.video.frames, is_raw) ||
                              std::ranges::any_of(bundle.audio.packets, is_raw) ||
                              std::ranges::any_of(bundle.audio.captions, is_raw);
  ++record.bundle_count;
  if (record.is_last_bundle_raw) ++record.raw_bundle_count;
}

void ChannelWorkload::check_playout_delay(const Unit& unit) {
  const auto captured = capture_times_.find(UnitKey(unit));
  if (captured == capture_times_.end()) return;
  const Duration delay = simulation_.get_time() - captured->second;
  const Duration expected_delay = options_.request.playout_delay;
  // The clocks of the publisher, the merger and the edge drift independently.
  const Duration drift = 2 * (expected_delay + 2s) * cluster_.get_options().host.clock_drift_ppm / 1'000'000;
  if (delay >= expected_delay - drift - playout_delay_tolerance) return;
  violations_.add("early_release", "name={} source={} sequence={} has delay_ms={} with playout_delay_ms={}",
                  options_.request.name, to_integer(unit.source), unit.sequence, delay / 1ms,
                  expected_delay / 1ms);
}

void ChannelWorkload::handle_viewer_end(ViewerRecord& record, const std::optional<Error>& error) {
  record.is_finished = true;
  if (!error) return;
  const Cursor cursor = record.viewer->get_cursor().value_or(Cursor{});
  const ChannelId channel = log_.find_channel(record.history.incarnation);
  const bool is_rolled_back = error->message.starts_with("the log of") && log_.may_diverge(channel);
  record.has_expired = (error->code == ErrorCode::cursor_expired &&
                        (may_have_expired(record.cursor_time) || is_bundle_lost(cursor) || is_rolled_back)) ||
                       (error->code == ErrorCode::unknown_channel && may_channel_be_removed());
  if (record.has_expired) return;
  violations_.add("viewer_failed",
                  "name={} viewer={} incarnation={} next_bundle={} is_pinned={} code={} message={}",
                  options_.request.name, record.history.viewer_index, to_integer(record.history.incarnation),
                  cursor.next_bundle, record.is_pinned, to_integer(error->code), error->message);
}

bool ChannelWorkload::is_bundle_lost(const Cursor& cursor) const {
  const ChannelId channel = log_.find_channel(cursor.incarnation);
  if (holders_.was_unreachable(channel, cursor)) return true;
  return cluster_.count_wiped_replicas(channel) >= 2 &&
         std::ranges::none_of(cluster_.get_nodes(), [&](const SimulatedNode& node) {
           const auto found = node.data.disk.replicas.find(channel);
           return found != node.data.disk.replicas.end() &&
                  find_first_bundle(found->second) <= cursor.next_bundle;
         });
}

bool ChannelWorkload::may_have_expired(Duration start_time) const {
  const Duration age = simulation_.get_time() - start_time;
  return age + age * cluster_.get_options().host.clock_drift_ppm / 1'000'000 >= get_config().retention;
}

}  // namespace tracksplit
