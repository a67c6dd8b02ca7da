#include "roles/merger/input_opening.h"

#include "protocol/peer/operator_end.h"

namespace tracksplit {

std::variant<InputOpening, Error> decide_opening(const OpenInput& request, const InputState& input,
                                                 const OpeningConditions& conditions) {
  const PublisherSession& session = request.session;
  if (request.is_probe)
    return input.is_ended ? make_stream_end_error()
                          : Error{ErrorCode::invalid_request, "the stream has not ended"};
  // The log's own session may resume after the end, in order to learn the outcome of its units.
  if (session.id == input.session_id) {
    if (session.attempt < conditions.highest_attempt) return make_newer_connection_error();
    return InputOpening::resume_session;
  }
  const bool was_accepted = session.resumed_incarnation == conditions.channel;
  if (was_accepted && input.is_session_unknown(session.id)) {
    return input.is_ended ? Error{ErrorCode::incarnation_lost, "the log has lost the session"}
                          : Error{ErrorCode::unavailable, "a later leader has accepted the session"};
  }
  if (input.is_ended)
    return conditions.is_ended_by_operator ? make_operator_end_error() : make_stream_end_error();
  if (was_accepted || input.has_replaced_session(session.id)) return make_takeover_error();
  return InputOpening::start_session;
}

}  // namespace tracksplit
