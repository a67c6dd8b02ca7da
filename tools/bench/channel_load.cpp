#include "bench/channel_load.h"

#include <spdlog/spdlog.h>

#include "base/core/frame_samples.h"

namespace tracksplit::bench {
namespace {

constexpr Duration full_buffer_retry_interval = 10ms;

}  // namespace

ChannelLoad::ChannelLoad(LoadContext& context, const ChannelModel& channel)
    : context_(context),
      channel_(channel),
      measurements_(context.recorder.measurements),
      ledger_(channel, measurements_.violations),
      cues_([this](Violation kind, const std::string& detail) {
        measurements_.violations.add(kind, channel_.get_name(), "{}", detail);
      }),
      timer_(context.runtime.create_timer([this] { send_due_units(); })),
      session_end_{channel.get_restart_sequence(Source::video), channel.get_restart_sequence(Source::audio)},
      next_due_times_{channel.get_due_time(Source::video, 0), channel.get_due_time(Source::audio, 0)} {
  if (channel.get_unit_count(Source::video) != 0)
    timer_->start_at(context.clock.origin + channel.get_start_time());
}

void ChannelLoad::start_publisher(const ChannelRequest& request) {
  is_started_ = true;
  publisher_ = std::make_unique<Publisher>(
      context_.runtime,
      PublisherOptions{.addresses = rotate_addresses(context_.endpoints.ingests, channel_.get_index()),
                       .channel = request,
                       .token = context_.token_signer
                                    ? context_.token_signer->issue_token(request.name, std::nullopt,
                                                                         {.is_unrestricted = true})
                                    : ""},
      Publisher::Handlers{
          .on_accepted = std::bind_front(&ChannelLoad::handle_accepted, this),
          .on_outcome = std::bind_front(&ChannelLoad::handle_outcome, this),
          .on_finished = std::bind_front(&ChannelLoad::handle_publisher_finished, this),
          .on_interrupted = [this](const Error& cause) { last_interruption_ = cause.message; },
          .on_suspension = std::bind_front(&ChannelLoad::handle_suspension, this),
          .on_cue_outcome = std::bind_front(&ChannelLoad::handle_cue_outcome, this)});
}

bool ChannelLoad::restart_publisher() {
  if (publisher_->get_buffered_size() != 0) return false;
  session_begin_ = session_end_;
  for (const Source source : all_sources) {
    session_end_[source] = channel_.get_unit_count(source);
    update_due_time(source);
  }
  publisher_.reset();
  start_publisher(channel_.make_restart_request());
  return true;
}

void ChannelLoad::update_due_time(Source source) {
  next_due_times_[source] = sent_counts_[source] < session_end_[source]
                                ? channel_.get_due_time(source, sent_counts_[source])
                                : unbounded_time;
}

void ChannelLoad::send_due_units() {
  if (!is_started_) start_publisher(channel_.make_request());
  const Duration now = context_.clock.now();
  std::optional<Duration> wake_time = apply_outages(now);
  while (!wake_time) {
    const Source source = next_due_times_.video <= next_due_times_.audio ? Source::video : Source::audio;
    if (next_due_times_[source] == unbounded_time) {
      if (sent_counts_.video == channel_.get_unit_count(Source::video)) return publisher_->finish();
      if (!restart_publisher()) wake_time = held_until_ = now + full_buffer_retry_interval;
    } else if (next_due_times_[source] > now) {
      wake_time = next_due_times_[source];
    } else if (!send_unit(source, now)) {
      wake_time = held_until_ = now + full_buffer_retry_interval;
    }
  }
  const auto& outages = channel_.get_outages();
  if (started_outage_count_ < outages.size())
    wake_time = std::min(*wake_time, outages[started_outage_count_].start);
  if (!is_abandoned_) timer_->start_at(context_.clock.origin + *wake_time);
}

std::optional<Duration> ChannelLoad::apply_outages(Duration now) {
  const auto& outages = channel_.get_outages();
  for (; started_outage_count_ < outages.size() && outages[started_outage_count_].start <= now;
       ++started_outage_count_) {
    const PublisherOutage& outage = outages[started_outage_count_];
    held_until_ = outage.end;
    is_abandoned_ = outage.end == unbounded_time;
    if (is_abandoned_) context_.recorder.cluster.record_end(channel_.get_index(), now);
    if (!outage.drops_connection) continue;
    if (is_abandoned_) {
      publisher_.reset();
    } else {
      publisher_->reconnect_after(outage.end - now);
    }
  }
  return now < held_until_ ? std::optional(held_until_) : std::nullopt;
}

bool ChannelLoad::send_unit(Source source, Duration now) {
  Unit unit = channel_.make_unit(source, sent_counts_[source]);
  const SourceTime timestamp = unit.timestamp;
  if (source == Source::video) send_due_cue(unit);
  if (!publisher_->publish(std::move(unit))) return false;
  if (source == Source::video) sample_frame(FramePoint::published, incarnation_, timestamp);
  if (now >= context_.recorder.plan.scenario.warmup) {
    measurements_.generator_lag.add(now - std::max(next_due_times_[source], held_until_));
  }
  ++sent_counts_[source];
  update_due_time(source);
  return true;
}

void ChannelLoad::send_due_cue(const Unit& frame) {
  const uint32_t interval = channel_.get_group().cue_interval_frames;
  const uint64_t id = sent_counts_.video + 1;
  // A refused cue is not expected at any viewer, and confirmed_cue_count shows it.
  if (interval != 0 && id % interval == 0)
    std::ignore =
        publisher_->publish_cue({id, frame.timestamp, CueKind::json, fmt::format(R"({{"frame":{}}})", id)});
}

void ChannelLoad::handle_cue_outcome(const Cue& cue, const std::string& refusal) {
  if (refusal.empty() && viewers_.size() == verifiers_.size()) cues_.record_confirmation(cue);
}

void ChannelLoad::handle_accepted(ChannelId incarnation, const std::string& address) {
  Recorder& recorder = context_.recorder;
  recorder.cluster.set_ingest_address(channel_.get_index(), address);
  if (!admission_time_) {
    admission_time_ = context_.clock.now();
    ++measurements_.admitted_channel_count;
    raise_maximum(measurements_.admission_delay, *admission_time_ - channel_.get_start_time());
    recorder.cluster.record_admission(channel_.get_index(), *admission_time_);
    recorder.cluster.update_service(channel_.get_index(), [&](ChannelService& service) {
      service.first_incarnation = incarnation;
      service.admission_time = context_.clock.now();
    });
    for (size_t language = 0; language < channel_.get_group().languages.size(); ++language) {
      verifiers_.emplace_back(recorder, ledger_, channel_, language, *admission_time_);
    }
  }
  if (incarnation == incarnation_) return;
  if (std::exchange(incarnation_, incarnation) != ChannelId::none) {
    // Only a long absence of the publisher or a lack of capacity ends a broadcast.
    ledger_.record_incarnation_change(started_outage_count_ > 0 ||
                                      recorder.cluster.may_end_channel(channel_, context_.clock.now()));
  }
  for (size_t language = 0; language < verifiers_.size(); ++language) start_viewer(language);
}

void ChannelLoad::start_viewer(size_t language_index) {
  OutputVerifier& verifier = verifiers_[language_index];
  const size_t index = verifier.add_incarnation(incarnation_);
  const std::optional<size_t> cue_index = index == 0 ? std::optional(cues_.add_viewer()) : std::nullopt;
  Viewer::Handlers handlers{
      .on_accepted =
          [&verifier, index](const WatchAccepted& accepted, const std::string& address) {
            verifier.handle_accepted(index, accepted.cursor, address);
          },
      .on_bundle =
          [this, &verifier, index, cue_index](const Bundle& bundle) {
            if (cue_index) cues_.record_bundle(*cue_index, bundle);
            channel_.visit_renumbered(bundle, [&](const Bundle& renumbered) {
              verifier.handle_bundle(index, renumbered, context_.clock.now());
            });
          },
      .on_interrupted = [&verifier,
                         index](const Error& cause) { verifier.handle_error(index, cause, false); },
      .on_finished =
          [this, &verifier, index](const std::optional<Error>& error) {
            if (error) {
              verifier.handle_error(index, *error, true);
              spdlog::warn("a verifying viewer of {} was refused: {}", channel_.get_name(), error->message);
            } else {
              verifier.handle_end(index);
            }
            handle_viewer_end();
          },
      .on_suspension =
          [this, &verifier, index](const ChannelSuspension& suspension) {
            verifier.handle_suspension(index, !suspension.reason.empty(), context_.clock.now());
          },
      .on_loss =
          [this, &verifier](const UnitsLost& loss) {
            verifier.handle_loss();
            for (const LostRange& range : loss.ranges) cues_.record_loss(range);
          }};
  ++open_viewer_count_;
  viewers_.push_back(std::make_unique<Viewer>(
      context_.runtime,
      ViewerOptions{.addresses = rotate_addresses(context_.endpoints.edges, channel_.get_index()),
                    .channel = channel_.get_name(),
                    .language = channel_.get_group().languages[language_index],
                    .cursor = Cursor{incarnation_, 0},
                    .pin_incarnation = true,
                    .wait_for_channel = true},
      verifier.get_trace().wrap_handlers(std::move(handlers), [this] { return context_.clock.now(); })));
}

void ChannelLoad::handle_viewer_end() {
  if (--open_viewer_count_ == 0 && publisher_ == nullptr) close();
}

void ChannelLoad::handle_outcome(const Unit& unit, UnitOutcome outcome, std::optional<RejectReason> reason) {
  const uint64_t sequence = session_begin_[unit.source] + unit.sequence;
  ledger_.record_outcome(unit.source, sequence, outcome, reason);
  const Duration now = context_.clock.now();
  const Duration send_time =
      std::max(channel_.get_due_time(unit.source, sequence), admission_time_.value_or(now));
  const Duration delay = now - send_time - channel_.get_downtime(send_time, now);
  // The record has a lock that all threads share.
  if (delay >= ChannelService::min_late_delay) {
    context_.recorder.cluster.update_service(
        channel_.get_index(), [&](ChannelService& service) { service.record_outcome(now - delay, now); });
  }
  if (outcome != UnitOutcome::acknowledged) return;
  ++measurements_.acked_unit_count;
  // The log audit identifies a unit by its sequence number, which a second session repeats.
  if (context_.on_acknowledgement && sequence == unit.sequence) {
    context_.on_acknowledgement({incarnation_, unit.source, unit.sequence, context_.clock.origin + now});
  }
  if (now >= context_.recorder.plan.scenario.warmup) measurements_.ack_delay.add(delay);
}

void ChannelLoad::handle_suspension(const ChannelSuspension& suspension) {
  const Duration now = context_.clock.now();
  ClusterState& cluster = context_.recorder.cluster;
  const bool is_suspended = !suspension.reason.empty();
  cluster.update_service(channel_.get_index(), [&](ChannelService& service) {
    if (is_suspended && !service.is_suspended())
      ledger_.record_suspension(suspension.reason, now, cluster.may_end_channel(channel_, now));
    service.record_suspension(is_suspended, now);
  });
}

void ChannelLoad::handle_publisher_finished(const std::optional<Error>& error) {
  const Duration now = context_.clock.now();
  ClusterState& cluster = context_.recorder.cluster;
  if (error && admission_time_) {
    ++measurements_.ended_channel_count;
    context_.recorder.last_eviction_time = now;
    cluster.update_service(channel_.get_index(), [&](ChannelService& service) {
      service.forced_end_time = now;
      service.was_ended_by_full_disk = error->message.ends_with(" is full");
    });
    ledger_.record_eviction(*error, cluster.may_end_channel(channel_, now));
  } else if (error) {
    raise_maximum(measurements_.admission_delay, now - channel_.get_start_time());
    ++measurements_.refused_channel_count;
    ledger_.record_refusal(error->message);
  }
  cluster.record_end(channel_.get_index(), now);
  timer_->cancel();
  publisher_.reset();
  if (open_viewer_count_ == 0) close();
}

void ChannelLoad::handle_fault(const std::shared_ptr<const FaultNotice>& notice) {
  if (is_closed_) return;
  for (OutputVerifier& verifier : verifiers_) verifier.handle_fault(notice);
}

void ChannelLoad::update_addresses() {
  if (publisher_ != nullptr)
    publisher_->set_addresses(rotate_addresses(context_.endpoints.ingests, channel_.get_index()));
  for (const auto& viewer : viewers_)
    viewer->set_addresses(rotate_addresses(context_.endpoints.edges, channel_.get_index()));
}

bool ChannelLoad::is_drained() const {
  return is_closed_ || channel_.get_unit_count(Source::video) == 0 ||
         (is_abandoned_ && ledger_.is_delivered());
}

void ChannelLoad::close() {
  if (std::exchange(is_closed_, true)) return;
  if (admission_time_) {
    ledger_.check_completeness(sent_counts_);
    measurements_.confirmed_cue_count += cues_.get_confirmed_count();
    measurements_.verified_cue_count += cues_.check_completeness();
    for (const Source source : all_sources) {
      for (const SequenceSet::Range& range : ledger_.get_rejected_units(source).get_ranges())
        measurements_.rejected_ranges.push_back({channel_.get_index(), source, range.first, range.end});
    }
    context_.recorder.cluster.update_service(channel_.get_index(), [this](const ChannelService& service) {
      measurements_.suspended_channel_count += service.suspensions.empty() ? 0 : 1;
      measurements_.suspended_time += service.get_suspended_time();
    });
  } else if (publisher_ != nullptr) {
    ++measurements_.refused_channel_count;
    ledger_.record_refusal(fmt::format("neither admitted nor refused by the end of the run: last_error={:?}",
                                       last_interruption_));
  }
  for (OutputVerifier& verifier : verifiers_) verifier.close(context_.clock.now());
  timer_->cancel();
  publisher_.reset();
  viewers_.clear();
}

}  // namespace tracksplit::bench
