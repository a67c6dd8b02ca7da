#include "roles/merger/input_opening.h"

#include "protocol/peer/operator_end.h"

namespace tracksplit {

std::variant<InputOpening, Error> decide_opening(const OpenInput& request, const InputState& input,
                                                 const OpeningConditions& conditions) {
  const PublisherSession& session = request.session;
  if (request.min_term > conditions.term) return Error{ErrorCode::unavailable, "a later leader exists"};
  if (request.is_probe)
    return input.is_ended ? make_stream_end_error()
                          : Error{ErrorCode::invalid_request, "the stream has not ended"};
  const bool was_accepted = session.resumed_incarnation == conditions.channel;
  if (was_accepted && input.is_ended && !conditions.has_started)
    return Error{ErrorCode::incarnation_lost, "the incarnation ended before its first unit"};
  // A cut may have removed the session that has replaced the log's own.
  if (conditions.is_replaced && !input.is_ended) return make_takeover_error();
  // The log's own session may resume after the end, in order to learn the outcome of its units.
  if (session.id == input.session_id) {
    if (session.attempt < conditions.highest_attempt) return make_newer_connection_error();
    return InputOpening::resume_session;
  }
  if (input.is_ended)
    return conditions.is_ended_by_operator ? make_operator_end_error() : make_stream_end_error();
  // After a cut, the session's ReplayOffer has restored it unless a later session has begun.
  if (was_accepted && input.is_session_unknown(session.id) && input.cut_generation_number == 0)
    return Error{ErrorCode::unavailable, "a later leader has accepted the session"};
  if (was_accepted || input.has_replaced_session(session.id)) return make_takeover_error();
  return InputOpening::start_session;
}

}  // namespace tracksplit
