#include "media/whip/sdp.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "media/whip/samples.h"

namespace tracksplit::whip {
namespace {

using testing::HasSubstr;

Offer parse_edited_offer(const char* old_text, const char* new_text) {
  return parse_offer(absl::StrReplaceAll(samples::format_offer(), {{old_text, new_text}}));
}

TEST(Sdp, AnswersWithOpusAndH264InTheOrderOfTheOffer) {
  const LocalTransport local{{"local", "secret"}, "sha-256 AB", {"192.0.2.1", "2001:db8::1"}, 8082};
  const std::string transport =
      "a=ice-ufrag:local\r\na=ice-pwd:secret\r\na=candidate:1 1 udp 2130706431 192.0.2.1 8082 typ host\r\n"
      "a=candidate:2 1 udp 2130706175 2001:db8::1 8082 typ host\r\na=end-of-candidates\r\n"
      "a=fingerprint:sha-256 AB\r\na=setup:passive\r\na=recvonly\r\na=rtcp-mux\r\na=rtcp-rsize\r\n";
  EXPECT_EQ(format_answer(parse_offer(samples::format_offer()), local, 2000),
            "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE a v\r\n"
            "m=audio 9 UDP/TLS/RTP/SAVPF 111\r\nc=IN IP4 0.0.0.0\r\na=mid:a\r\n" +
                transport +
                "a=rtpmap:111 opus/48000/2\r\na=fmtp:111 minptime=10;stereo=1;maxaveragebitrate=96000\r\n"
                "m=video 9 UDP/TLS/RTP/SAVPF 102 103\r\nc=IN IP4 "
                "0.0.0.0\r\nb=AS:2000\r\nb=TIAS:2000000\r\na=mid:v\r\n" +
                transport +
                "a=rtpmap:102 H264/90000\r\na=fmtp:102 packetization-mode=1;profile-level-id=42e01f\r\n"
                "a=rtcp-fb:102 nack\r\na=rtcp-fb:102 nack pli\r\na=rtcp-fb:102 transport-cc\r\n"
                "a=extmap:3 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01\r\n"
                "a=rtpmap:103 rtx/90000\r\na=fmtp:103 apt=102\r\n");
}

TEST(Sdp, ChoosesVp8WithoutH264) {
  const Track track = parse_edited_offer("H264", "AV1").tracks.at(1);
  EXPECT_EQ(track.codec, Codec::vp8);
  EXPECT_EQ(track.payload_type, 96);
  EXPECT_FALSE(track.retransmission_payload_type);
}

TEST(Sdp, IsTheDtlsClientOnlyOfAPassiveSender) {
  EXPECT_EQ(parse_edited_offer("actpass", "passive").local_role, DtlsRole::client);
  EXPECT_EQ(parse_edited_offer("actpass", "active").local_role, DtlsRole::server);
}

TEST(Sdp, AcceptsBareLineFeeds) { EXPECT_EQ(parse_edited_offer("\r\n", "\n").ice.username_fragment, "user"); }

TEST(Sdp, TakesTheTransportOfTheSectionThatLeadsTheBundle) {
  const std::string text = absl::StrReplaceAll(samples::format_offer(), {{"BUNDLE a v", "BUNDLE v a"}});
  EXPECT_EQ(parse_offer(text + "a=ice-ufrag:video\r\n").ice.username_fragment, "video");
}

TEST(Sdp, NamesTheCauseOfEachRefusal) {
  std::string long_section = "m=video";
  for (int count = 0; count < 129; ++count) long_section += " 102";
  const std::array<const char*, 3> cases[] = {
      {"m=", "x=", "no media section"},
      {"a=ice-pwd", "a=other", "no attribute ice-pwd"},
      {"a=fingerprint", "a=other", "no attribute fingerprint"},
      {"a=mid", "a=other", "no attribute mid"},
      {"a=group", "a=other", "no BUNDLE group"},
      {"sendonly", "recvonly", "expected sendonly"},
      {"OPUS", "G722", "no Opus"},
      {"/90000", "/1", "neither H.264 nor VP8"},
      {"m=video", "m=application", "neither audio nor video"},
      {"m=video", long_section.c_str(), "more than 128 payload types"},
      {"102", "128", "payload type that is not a number from 0 to 127"},
      {"m=video", "m=audio 9 x 111\na=mid:b\na=rtpmap:111 opus/48000/2\nm=video", "more than one audio"}};
  for (const auto& edit : cases) {
    EXPECT_THAT([&] { parse_edited_offer(edit[0], edit[1]); },
                testing::ThrowsMessage<MediaError>(HasSubstr(edit[2])));
  }
}

}  // namespace
}  // namespace tracksplit::whip
