#include "adapters/links/peer_permissions.h"

#include <gtest/gtest.h>

#include "protocol/peer/control_messages.h"
#include "protocol/peer/lease_messages.h"
#include "protocol/peer/replication_messages.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {
namespace {

PeerPermissions make_permissions(std::string_view holder, std::string_view local_holder = "merger") {
  return PeerPermissions({format_certificate_name(local_holder), format_certificate_name(holder)});
}

TEST(PeerPermissionsTest, EachRoleSendsOnlyItsOwnRequests) {
  const std::pair<MessageType, std::string_view> senders[] = {
      {OpenChannel::type, "ingest"},    {OpenInput::type, "ingest"}, {Subscribe::type, "edge"},
      {HistoryRequest::type, "merger"}, {Append::type, "merger"},    {OfferLease::type, "merger"}};
  for (const auto& [type, sender] : senders) {
    for (const std::string_view holder :
         {"operator", "coordinator", "ingest", "merger", "video", "audio", "edge"}) {
      if (holder == sender || holder == "operator") {
        EXPECT_NO_THROW(make_permissions(holder).require_message_type(type)) << holder << " " << type;
      } else {
        EXPECT_THROW(make_permissions(holder).require_message_type(type), ProtocolError)
            << holder << " " << type;
      }
    }
  }
}

TEST(PeerPermissionsTest, ANodeCannotClaimAnotherRole) {
  EXPECT_NO_THROW(make_permissions("audio").require_role(Role::audio_processor));
  EXPECT_THROW(make_permissions("audio").require_role(Role::video_processor), ProtocolError);
}

TEST(PeerPermissionsTest, ACertificateWithoutARoleIsRefused) {
  EXPECT_THROW(make_permissions("node", "node"), ProtocolError);
  EXPECT_THROW(make_permissions("node"), ProtocolError);
}

}  // namespace
}  // namespace tracksplit
