#include <gmock/gmock.h>

#include "media/whip/rtcp.h"
#include "media/whip/test_peer.h"

namespace tracksplit::whip {
namespace {

constexpr const char* first_address = "192.0.2.1:5000";
constexpr const char* second_address = "198.51.100.1:6000";

class PeerTransportTest : public testing::Test {
 protected:
  void start_transport(const std::string& offer) {
    transport.emplace(identity, parse_offer(offer),
                      PeerTransport::Handlers{.send_datagram =
                                                  [this](const UdpPath& path, ByteSpan bytes) {
                                                    last_destination = format_address(path.remote);
                                                    sent_datagrams.emplace_back(bytes.begin(), bytes.end());
                                                  },
                                              .on_packet = [this](ByteSpan, Instant) { ++packet_count; }},
                      now);
    peer->send_binding_request(transport->get_local_ice());
    peer->start_handshake(identity.get_fingerprint());
  }

  void exchange_datagrams(const char* peer_address = first_address) {
    while (!peer->output.empty() || !sent_datagrams.empty()) {
      for (const std::string& text : std::exchange(peer->output, {})) {
        std::vector<uint8_t> bytes(text.begin(), text.end());
        const Datagram datagram{bytes, {parse_numeric_address(peer_address).value()}, now};
        if (classify_datagram(bytes) == DatagramKind::stun) {
          transport->handle_binding_request(parse_binding_request(bytes).value(), datagram);
        } else {
          transport->handle_datagram(datagram);
        }
      }
      for (std::vector<uint8_t>& bytes : std::exchange(sent_datagrams, {})) peer->receive_datagram(bytes);
    }
  }

  void connect_peer() {
    start_transport(peer->format_offer());
    exchange_datagrams();
  }

  /// Returns where the feedback on that packet goes.
  std::string send_audio_from(const char* address) {
    peer->send_audio_packet();
    exchange_datagrams(address);
    transport->send_rtcp(encode_receiver_report({}));
    exchange_datagrams(address);
    return last_destination;
  }

  DtlsIdentity identity;
  std::optional<TestPeer> peer{std::in_place};
  std::optional<PeerTransport> transport;
  std::vector<std::vector<uint8_t>> sent_datagrams;
  std::string last_destination;
  int packet_count = 0;
  Instant now;
};

TEST_F(PeerTransportTest, CarriesPacketsInBothRolesWithBothCiphers) {
  for (const DtlsRole role : {DtlsRole::client, DtlsRole::server}) {
    for (const auto& [profile, cipher] : {std::pair{"SRTP_AEAD_AES_128_GCM", SrtpCipher::aes_128_gcm},
                                          {"SRTP_AES128_CM_SHA1_80", SrtpCipher::aes_128_cm_sha1_80}}) {
      peer.emplace(role, profile);
      connect_peer();
      send_audio_from(first_address);
      EXPECT_EQ(peer->dtls->get_keys()->cipher, cipher);
      EXPECT_EQ(peer->rtcp_count, 1);
    }
  }
  EXPECT_EQ(packet_count, 4);
}

TEST_F(PeerTransportTest, RefusesACertificateThatTheOfferDoesNotName) {
  start_transport(TestPeer().format_offer());
  EXPECT_THAT([&] { exchange_datagrams(); },
              testing::ThrowsMessage<MediaError>(testing::HasSubstr("fingerprint")));
  EXPECT_FALSE(transport->is_connected());
}

TEST_F(PeerTransportTest, RefusesAPeerWithoutACommonCipher) {
  peer.emplace(DtlsRole::client, "SRTP_AES128_CM_SHA1_32");
  EXPECT_THAT([&] { connect_peer(); },
              testing::ThrowsMessage<MediaError>(testing::HasSubstr("supports neither")));
}

TEST_F(PeerTransportTest, SendsNothingBeforeAnAuthenticCheck) {
  start_transport(peer->format_offer());
  peer->output.erase(peer->output.begin());
  peer->send_binding_request({transport->get_local_ice().username_fragment, "another password"});
  exchange_datagrams();
  transport->handle_tick();
  EXPECT_EQ(last_destination, "");
}

TEST_F(PeerTransportTest, DropsRepeatedAndAlteredPackets) {
  connect_peer();
  peer->send_audio_packet();
  peer->output.push_back(peer->output.back());
  peer->send_audio_packet();
  peer->output.back().back() ^= 1;
  exchange_datagrams();
  EXPECT_EQ(packet_count, 1);
}

TEST_F(PeerTransportTest, TakesMediaFromANewAddressAtOnceButSendsThereOnlyAfterACheck) {
  connect_peer();
  EXPECT_EQ(send_audio_from(second_address), first_address);
  peer->send_binding_request(transport->get_local_ice(), false);
  exchange_datagrams(second_address);
  EXPECT_EQ(send_audio_from(first_address), first_address);
  EXPECT_EQ(send_audio_from(second_address), second_address);
  EXPECT_EQ(packet_count, 3);
}

TEST_F(PeerTransportTest, KeepsThePathInUseAmongABoundedNumber) {
  connect_peer();
  for (int port = 1; port <= 20; ++port) {
    peer->send_binding_request(transport->get_local_ice(), false);
    exchange_datagrams(fmt::format("203.0.113.1:{}", port).c_str());
  }
  EXPECT_EQ(transport->get_paths().size(), PeerTransport::max_path_count);
  EXPECT_EQ(format_address(transport->get_paths().back().remote), first_address);
}

TEST_F(PeerTransportTest, ConsentExpiresUnlessACheckedAddressRenewsIt) {
  connect_peer();
  now += 20s;
  send_audio_from(first_address);
  now += 20s;
  send_audio_from(second_address);
  EXPECT_FALSE(transport->is_consent_expired(now + 9s));
  EXPECT_TRUE(transport->is_consent_expired(now + 10s));
}

TEST_F(PeerTransportTest, ClosingDtlsRevokesConsent) {
  connect_peer();
  peer->dtls->send_close();
  peer->send_binding_request(transport->get_local_ice());
  exchange_datagrams();
  send_audio_from(first_address);
  EXPECT_EQ(peer->rtcp_count, 0);
  EXPECT_TRUE(transport->is_consent_expired(now + 1s));
}

}  // namespace
}  // namespace tracksplit::whip
