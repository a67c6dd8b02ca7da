#include "adapters/links/peer_permissions.h"

#include <fmt/format.h>

#include "base/net/frame_splitter.h"
#include "protocol/peer/control_messages.h"
#include "protocol/peer/cue_messages.h"
#include "protocol/peer/early_release_messages.h"
#include "protocol/peer/export_messages.h"
#include "protocol/peer/holder_messages.h"
#include "protocol/peer/lease_messages.h"
#include "protocol/peer/replay_messages.h"
#include "protocol/peer/replication_messages.h"
#include "protocol/peer/takeover_messages.h"

namespace tracksplit {
namespace {

/// By Role.
constexpr std::array<std::string_view, 6> holders{"coordinator", "ingest", "merger",
                                                  "video",       "audio",  "edge"};
/// See MessageType.
constexpr int types_per_range = 100;

bool may_send(Role role, MessageType type) {
  switch (type) {
    case OpenChannel::type:
    case OpenInput::type:
    case InputUnit::type:
    case EndInput::type:
    case SuspendInput::type:
    case InputDeferred::type:
    case RequestTakeover::type:
    case IngestSealed::type:
    case ReplayOffer::type:
    case ReplayUnit::type:
    case ReplayEnd::type:
    case InputCue::type:
    case ReplayCues::type:
    case PayloadReply::type:
      return role == Role::ingest;
    case Subscribe::type:
    case RequestEarlyRelease::type:
    case ReadHolder::type:
    case ReportExports::type:
    case FindRecording::type:
      return role == Role::edge;
    case OfferLease::type:
    case ResumeLease::type:
      return role == Role::merger;
    default:
      if (type / types_per_range == Append::type / types_per_range) return role == Role::merger;
      if (type / types_per_range == Work::type / types_per_range)
        return role == Role::merger || role == Role::video_processor || role == Role::audio_processor;
      return true;
  }
}

[[noreturn]] void refuse_peer(Role role, std::string_view operation) {
  throw CodedProtocolError(ErrorCode::unauthorized, fmt::format("the credentials of role={} do not allow {}",
                                                                get_credentials_holder(role), operation));
}

}  // namespace

std::string_view get_credentials_holder(Role role) { return holders.at(to_integer(role)); }

PeerPermissions::PeerPermissions(const CertificateNames& names) {
  for (size_t index = 0; index < holders.size(); ++index) {
    if (names.remote == format_certificate_name(holders.at(index))) role_ = static_cast<Role>(index);
  }
  const bool is_plaintext = names.local.empty() && names.remote.empty();
  if (role_ || is_plaintext || names.remote == format_certificate_name("operator")) return;
  throw CodedProtocolError(
      ErrorCode::unauthorized,
      fmt::format("the certificate {:?} has no role; issue new ones with 'tracksplit credentials'",
                  names.remote));
}

void PeerPermissions::require_role(Role role) const {
  if (role_ && role_ != role) refuse_peer(*role_, "a node of another role");
}

void PeerPermissions::require_message_type(MessageType type) const {
  if (role_ && !may_send(*role_, type)) refuse_peer(*role_, fmt::format("message type={}", type));
}

}  // namespace tracksplit
