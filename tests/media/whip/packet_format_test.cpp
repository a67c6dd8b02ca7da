#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "media/gateway/big_endian.h"
#include "media/whip/reception_statistics.h"
#include "media/whip/stun.h"
#include "media/whip/transport_feedback.h"

namespace tracksplit::whip {
namespace {

std::string decode_hex(const char* text) {
  return absl::HexStringToBytes(absl::StrReplaceAll(text, {{" ", ""}}));
}

/// The test vector of RFC 5769, section 2.1.
const std::string binding_request = decode_hex(
    "00010058 2112a442 b7e7a701 bc34d686 fa87dfae 80220010 5354554e 20746573 7420636c 69656e74 00240004 "
    "6e0001ff 80290008 932ff9b1 51263b36 00060009 6576746a 3a683676 59202020 00080014 9aeaa70c bfd8cb56 "
    "781ef2b5 b2d3f249 c1b571a2 80280004 e57a3bcf");
constexpr const char* binding_password = "VOkJxbRl1RmTxUk/WvJxBt";

TEST(Stun, VerifiesTheSignatureOfARequest) {
  const BindingRequest request = parse_binding_request(as_bytes(binding_request)).value();
  EXPECT_EQ(request.username_fragment, "evtj");
  EXPECT_FALSE(request.is_nomination);
  EXPECT_TRUE(request.is_signed_with(binding_password));
  EXPECT_FALSE(request.is_signed_with("another password"));
}

// The expected attributes are those of RFC 5769, sections 2.2 and 2.3.
TEST(Stun, ReportsTheSendersAddress) {
  const BindingRequest request = parse_binding_request(as_bytes(binding_request)).value();
  for (const auto& [address, attribute] : {std::pair{"192.0.2.1:32853", "00200008 0001a147 e112a643"},
                                           {"[::ffff:192.0.2.1]:32853", "00200008 0001a147 e112a643"},
                                           {"[2001:db8:1234:5678:11:2233:4455:6677]:32853",
                                            "00200014 0002a147 0113a9fa a5d3f179 bc25f4b5 bed2b9d9"}}) {
    EXPECT_THAT(encode_binding_response(request, parse_numeric_address(address).value(), binding_password),
                testing::HasSubstr(decode_hex(attribute)));
  }
}

TEST(Rtp, SkipsContributorsExtensionsAndPadding) {
  for (const char* extensions : {"bede0002 10aa0031 01020000", "10000002 0101aa00 03020102"}) {
    const std::string bytes =
        decode_hex("b1e61234 00000064 00000007 00000009") + decode_hex(extensions) + decode_hex("6162 0002");
    const RtpPacket packet = parse_rtp_packet(as_bytes(bytes), 3);
    EXPECT_EQ(
        std::tie(packet.has_marker, packet.payload_type, packet.sequence, packet.timestamp, packet.ssrc),
        std::tuple(true, 102, 0x1234, 100, 7));
    EXPECT_EQ(packet.transport_sequence, 0x102);
    EXPECT_EQ(packet.payload.as_text(), "ab");
  }
}

TEST(Rtp, RefusesPaddingBeyondThePayload) {
  EXPECT_THROW(parse_rtp_packet(as_bytes(decode_hex("a0660001 00000000 00000007 6103")), 0), MediaError);
}

TEST(Rtcp, PacksANackAcrossTheWrapAround) {
  const uint16_t sequences[] = {65534, 65535, 14, 15};
  EXPECT_EQ(encode_nack(7, sequences), decode_hex("81cd0004 00000001 00000007 fffe8001 000f0000"));
}

TEST(Rtcp, ReportsLossAndTheAgeOfTheSendersReport) {
  ReceptionStatistics statistics(48'000);
  for (const uint16_t index : {0, 1, 3}) {
    statistics.add_packet(
        {.sequence = static_cast<uint16_t>(65534 + index), .timestamp = 960U * index, .ssrc = 7},
        Instant(20ms * index));
  }
  statistics.add_sender_report({.ntp_time = 0x1111222233334444}, Instant(500ms));
  const ReportBlock block = statistics.take_report_block(Instant(1s)).value();
  EXPECT_THAT(encode_receiver_report({&block, 1}),
              testing::StartsWith(decode_hex(
                  "81c90007 00000001 00000007 40000001 00010001 00000000 22223333 00008000 81ca")));
  EXPECT_EQ(statistics.take_report_block(Instant(2s))->lost_fraction, 0);
}

TEST(TransportFeedback, EncodesLossesAndBothSizesOfDelta) {
  std::vector<std::string> packets;
  TransportFeedback feedback([&](std::string packet) { packets.push_back(std::move(packet)); });
  feedback.add_arrival(7, 65535, Instant(129ms));
  feedback.add_arrival(7, 2, Instant(130ms));
  feedback.add_arrival(7, 1, Instant(131ms));
  feedback.send_report();
  feedback.send_report();
  feedback.add_arrival(7, 0, Instant(191ms));
  feedback.add_arrival(7, 4, Instant(192ms));
  feedback.send_report();
  EXPECT_THAT(packets, testing::ElementsAre(
                           decode_hex("8fcd0006 00000001 00000007 ffff0004 00000200 d1800408 fffc0000"),
                           decode_hex("8fcd0005 00000001 00000007 00030002 00000301 c4000000")));
}

TEST(TransportFeedback, KeepsEachReportWithinOneDatagram) {
  size_t reported_count = 0;
  TransportFeedback feedback([&](const std::string& packet) {
    EXPECT_LT(packet.size(), 1200);
    reported_count += BigEndianReader(as_bytes(packet).subspan(14), "count").read_integer(2);
  });
  for (uint16_t index = 0; index < 5000; ++index) feedback.add_arrival(7, index, Instant(100ms * index));
  feedback.send_report();
  EXPECT_EQ(reported_count, 5000);
}

}  // namespace
}  // namespace tracksplit::whip
