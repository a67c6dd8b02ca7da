#include "roles/ingest/cue_forwarder.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// Keeps a cue after the previous frame in containers and players, which round timestamps.
constexpr Duration cue_margin = 1ms;
constexpr uint32_t max_cue_burst_count = 20;
constexpr Duration cue_interval = 200ms;
/// Of the admin API, and again of the publisher. It bounds the requests that wait during an outage.
constexpr size_t max_open_request_count = 64;

AdminReply make_confirmation(const Cue& cue) {
  return {AdminOutcome::ok, std::to_string(cue.timestamp.time_since_epoch().count())};
}

}  // namespace

void validate_cue(const Cue& cue) {
  if (cue.kind > CueKind::scte35)
    throw ProtocolError(fmt::format("unknown cue kind={}", to_integer(cue.kind)));
  if (cue.data.size() > max_cue_size)
    throw ProtocolError(
        fmt::format("the cue has {} bytes, expected at most {}", cue.data.size(), max_cue_size));
  if (const Duration time = cue.timestamp.time_since_epoch();
      time > max_timestamp_magnitude || time < -max_timestamp_magnitude)
    throw ProtocolError(fmt::format("the cue's timestamp_us={} is out of range", time.count()));
}

CueForwarder::CueForwarder(const Runtime& runtime, const LeaderStream& stream, SessionHistory& history,
                           PublisherWriter& writer, bool publisher_keeps_cues)
    : runtime_(runtime),
      stream_(stream),
      history_(history),
      writer_(writer),
      publisher_keeps_cues_(publisher_keeps_cues),
      admin_budget_(max_cue_burst_count, cue_interval),
      publisher_budget_(max_cue_burst_count, cue_interval) {}

CueForwarder::~CueForwarder() {
  for (const Request& request : requests_) {
    if (request.on_reply) request.on_reply({AdminOutcome::unavailable, "the publisher has left its ingest"});
  }
}

SourceTime CueForwarder::get_next_timestamp() const {
  const SourceTime time = *get_input_time() + *history_.get_settled().timestamp_offset;
  // The leader may yet reject the last unit as an isolated jump.
  return std::min(time, history_.get_last_timestamp().value_or(time) + max_unit_duration) + cue_margin;
}

std::optional<AdminReply> CueForwarder::check_limits(const Cue& cue, Duration lead,
                                                     RetryBudget& budget) const {
  if (lead > max_cue_lead) {
    return AdminReply{AdminOutcome::invalid_request,
                      fmt::format("the cue is {:.1f} s ahead of the channel's input; the limit is {} s",
                                  to_seconds(lead), max_cue_lead / 1s)};
  }
  const bool is_from_admin = &budget == &admin_budget_;
  const auto open_count = std::ranges::count_if(
      requests_, [&](const Request& request) { return (request.on_reply != nullptr) == is_from_admin; });
  if (std::cmp_greater_equal(open_count, max_open_request_count))
    return AdminReply{AdminOutcome::unavailable, fmt::format("{} cues wait for the mergers", open_count)};
  const bool is_retry =
      history_.get_cues().find_cue(cue.id) != nullptr ||
      std::ranges::any_of(requests_, [&](const Request& request) { return request.input.cue.id == cue.id; });
  if (is_retry || budget.take_token(runtime_.now())) return std::nullopt;
  return AdminReply{AdminOutcome::capacity_exhausted,
                    fmt::format("a channel takes {} cues a second, after a burst of {}", 1s / cue_interval,
                                max_cue_burst_count)};
}

void CueForwarder::submit_cue(const SubmitCue& request, ReplyHandler on_reply) {
  Cue cue{request.id, request.timestamp.value_or(SourceTime(request.delay)), CueKind::json, request.data};
  try {
    validate_cue(cue);
  } catch (const ProtocolError& error) {
    return on_reply({AdminOutcome::invalid_request, error.what()});
  }
  if (!has_acknowledged_unit_)
    return on_reply({AdminOutcome::unavailable, "the publisher's connection has no acknowledged frame yet"});
  if (!request.timestamp) cue.timestamp = get_next_timestamp() + request.delay;
  if (const auto refusal = check_limits(cue, cue.timestamp - get_next_timestamp(), admin_budget_))
    return on_reply(*refusal);
  send_to_leader(
      requests_.emplace_back(Request{{.cue = std::move(cue), .is_exact = request.timestamp.has_value()},
                                     Request::State::awaiting_leader,
                                     std::move(on_reply)}));
}

void CueForwarder::handle_message(const PublishCue& message) {
  const Cue& cue = message.cue;
  validate_cue(cue);
  if (const auto refusal =
          check_limits(cue, cue.timestamp - get_input_time().value_or(cue.timestamp), publisher_budget_))
    return writer_.send_message(PublishCueOutcome{cue, refusal->message});
  requests_.push_back({{.cue = cue}});
  send_publisher_cues();
}

void CueForwarder::record_acknowledgement() {
  has_acknowledged_unit_ = history_.get_settled().timestamp_offset && get_input_time();
  send_publisher_cues();
}

void CueForwarder::send_publisher_cues() {
  const std::optional<Duration> offset = history_.get_settled().timestamp_offset;
  if (!offset) return;
  for (Request& request : requests_) {
    if (request.state != Request::State::awaiting_offset) continue;
    request.input.cue.timestamp += *offset;
    request.state = Request::State::awaiting_leader;
    send_to_leader(request);
  }
}

void CueForwarder::send_to_leader(const Request& request) const {
  if (stream_.get_link() == nullptr) return;
  stream_.get_link()->send(InputCue{stream_.get_key(), request.input.cue, request.input.is_exact});
}

void CueForwarder::resend_cues(Link& link, const StreamKey& key) const {
  history_.send_cues(link, key);
  for (const Request& request : requests_) {
    if (request.state == Request::State::awaiting_leader)
      link.send(InputCue{key, request.input.cue, request.input.is_exact});
  }
}

void CueForwarder::handle_message(const InputCueOutcome& message) {
  // The leader answers the requests with one id in their order.
  const auto request = std::ranges::find_if(requests_, [&](const Request& candidate) {
    return candidate.input.cue.id == message.id && candidate.state == Request::State::awaiting_leader;
  });
  if (request == requests_.end()) return;
  Cue& cue = request->input.cue;
  cue.timestamp = message.timestamp;
  const bool is_logged = message.outcome == AdminOutcome::ok;
  if (is_logged) history_.add_cue(cue);
  if (!request->on_reply || (is_logged && publisher_keeps_cues_)) {
    writer_.send_message(PublishCueOutcome{cue, message.refusal});
    ++returnable_cue_count_;
  }
  if (request->on_reply && is_logged && publisher_keeps_cues_) {
    request->state = Request::State::awaiting_publisher;
    return;
  }
  if (request->on_reply)
    request->on_reply(is_logged ? make_confirmation(cue) : AdminReply{message.outcome, message.refusal});
  requests_.erase(request);
}

void CueForwarder::handle_message(const PublishKeptCue& message) {
  const Cue& cue = message.cue;
  validate_cue(cue);
  if (returnable_cue_count_ == 0) return;
  --returnable_cue_count_;
  if (history_.add_cue(cue) && stream_.get_link() != nullptr)
    stream_.get_link()->send(ReplayCues{stream_.get_key(), {cue}});
  std::erase_if(requests_, [&](const Request& request) {
    if (request.input.cue.id != cue.id || request.state != Request::State::awaiting_publisher) return false;
    request.on_reply(make_confirmation(request.input.cue));
    return true;
  });
}

}  // namespace tracksplit
