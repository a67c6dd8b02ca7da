#include "base/security/access_token.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/hmac.h>

namespace tracksplit {
namespace {

using testing::HasSubstr;

const std::string secret = "0123456789abcdef0123456789abcdef";
const std::string shop_secret(32, 's');
const TokenSigner signer(TokenScope::publish, {{"token", secret}, {"token-shop", shop_secret}});
const TokenSigner playback_signer(TokenScope::playback, {{"token", secret}});
constexpr TokenSigner::Time now(1000s);

/// As a backend would, without the signer's library.
std::string sign_jwt(const std::string& header, const std::string& claims, const std::string& key = secret) {
  const std::string content = absl::WebSafeBase64Escape(header) + '.' + absl::WebSafeBase64Escape(claims);
  std::string digest(32, 0);
  HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const uint8_t*>(content.data()), content.size(),
       reinterpret_cast<uint8_t*>(digest.data()), nullptr);
  return content + '.' + absl::WebSafeBase64Escape(digest);
}

std::string get_refusal(const std::string& token, std::string_view channel = "news",
                        TokenSigner::Time time = now) {
  return signer.check_token(channel, token, time).refusal.value_or("");
}

TEST(AccessTokenTest, ShortFormFollowsTheDocumentedRecipeAndGrantsNothing) {
  // printf publish:2000:news | openssl dgst -sha256 -hmac 0123456789abcdef0123456789abcdef
  const std::string token = "2000.de91820e5c3a7aba68f8ac3df735c26a39849cf91e11901795a756cd9154d403";
  EXPECT_EQ(get_refusal(token), "");
  EXPECT_EQ(signer.check_token("news", token, now).grant, PublishGrant{});
  EXPECT_THAT(get_refusal(token, "sport"), HasSubstr("not valid"));
  EXPECT_THAT(get_refusal(token, "news", now + 1000s), HasSubstr("expired"));
  for (const char* prefix : {"9", "0"}) EXPECT_THAT(get_refusal(prefix + token), HasSubstr("not valid"));
  EXPECT_TRUE(playback_signer.check_token("news", token, now).refusal);
  EXPECT_EQ(signer.compute_signature("news", "2000"), token.substr(5));
}

TEST(AccessTokenTest, RenewalReplacesAnExpiredTokenBriefly) {
  const std::string token = signer.issue_token("news", now + 1h, {.max_kbps = {900, 64}});
  EXPECT_EQ(signer.renew_token("news", token, now), token);
  const TokenSigner::Time later = now + 24h;
  const std::string renewed = signer.renew_token("news", token, later);
  const TokenVerdict verdict = signer.check_token("news", renewed, later + 1min);
  EXPECT_EQ(verdict.refusal, std::nullopt);
  EXPECT_EQ(verdict.token_id, get_revocation_id(token));
  EXPECT_EQ(verdict.grant.max_kbps.video, 900);

  EXPECT_NE(get_refusal(renewed, "news", later + 5min), "");
  EXPECT_NE(get_refusal(renewed, "sport", later), "");
  const std::string suffix = renewed.substr(token.size());
  EXPECT_NE(get_refusal(signer.issue_token("news", now) + suffix, "news", later), "");
  EXPECT_NE(get_refusal(token + "~9" + suffix.substr(1), "news", later), "");
  EXPECT_EQ(signer.renew_token("sport", token, later), token);
}

TEST(AccessTokenTest, IsValidOnlyForItsScopeChannelKeyAndLifetime) {
  const std::string token = signer.issue_token("news", now + 1s);
  EXPECT_EQ(get_refusal(token), "");
  EXPECT_THAT(get_refusal(token, "news", now + 1s), HasSubstr("expired"));
  EXPECT_THAT(get_refusal(""), HasSubstr("missing"));
  for (const std::string& other :
       {signer.issue_token("sport"), signer.issue_token(any_channel), playback_signer.issue_token("news"),
        TokenSigner(TokenScope::publish, {{"token", std::string(32, 'x')}}).issue_token("news")})
    EXPECT_THAT(get_refusal(other), HasSubstr("not valid"));
  EXPECT_TRUE(
      playback_signer.check_token("news", playback_signer.issue_token(any_channel), now).is_for_all_channels);
}

TEST(AccessTokenTest, HasOnlyOneSpelling) {
  const std::string token = signer.issue_token("news");
  for (size_t index = 0; index < token.size(); ++index) {
    ASSERT_NE(get_refusal(token.substr(0, index)), "");
    for (int difference = 1; difference < 256; ++difference) {
      std::string damaged = token;
      damaged[index] ^= difference;
      ASSERT_NE(get_refusal(damaged), "");
    }
  }
  EXPECT_NE(get_refusal(token + '='), "");
}

TEST(AccessTokenTest, BackendGrantsMoreWithItsOwnKey) {
  const std::string token = sign_jwt(
      R"({"alg":"HS256","kid":"token-shop"})",
      R"({"scope":"publish","sub":"news","exp":1000.5,"pipeline":"studio","languages":["it"],"playout_delay_ms":700,"max_video_kbps":20000})",
      shop_secret);
  const TokenVerdict verdict = signer.check_token("news", token, now);
  const PublishGrant expected{{"studio", {"it"}, 700ms}, {.video = 20'000}};
  EXPECT_EQ(verdict.grant, expected);
  EXPECT_EQ(verdict.key_id, "token-shop");
  EXPECT_EQ(signer.check_token("news", signer.issue_token("news", {}, expected), now).grant, expected);
  const size_t dot_index = token.rfind('.');
  EXPECT_EQ(signer.compute_signature("news", token.substr(0, dot_index)), token.substr(dot_index + 1));
}

TEST(AccessTokenTest, DefectiveClaimsAreNamed) {
  const std::pair<std::string, const char*> cases[] = {
      {R"("max_video_kbps":-1)", "max_video_kbps"},
      {R"("playout_delay_ms":5000000000)", "playout_delay_ms"},
      {R"("languages":"es")", "languages"},
      {R"("unrestricted":"no")", "unrestricted"},
      {R"("exp":"2000")", "exp"},
      {R"("exp":null)", "exp"},
      {R"("exp":1800000000000)", "milliseconds"},
      {R"("nbf":1800000000000)", "milliseconds"},
      {R"("aud":"billing")", "aud"},
      {R"("aud":["billing"])", "aud"},
      {R"("nbf":1061)", "not valid yet"}};
  for (const auto& [claim, expected] : cases)
    EXPECT_THAT(get_refusal(sign_jwt("{}", R"({"scope":"publish","sub":"news",)" + claim + '}')),
                HasSubstr(expected));
  EXPECT_THAT(get_refusal(sign_jwt(R"({"kid":"token-shop"})", "{}")), HasSubstr("kid"));
  EXPECT_THAT(get_refusal(sign_jwt(R"({"alg":"unknown"})", "[")), HasSubstr("not valid"));
  EXPECT_THAT(get_refusal(sign_jwt(R"({"crit":["x"],"x":1})", R"({"scope":"publish","sub":"news"})")),
              HasSubstr("crit"));
  EXPECT_THAT(get_refusal("1800000000000." + signer.compute_signature("news", "1800000000000").value()),
              HasSubstr("milliseconds"));
}

TEST(AccessTokenTest, AcceptsWhatJwtLibrariesWrite) {
  for (const std::string claim :
       {R"("nbf":1000.7)", R"("nbf":1030)", R"("languages":null)", R"("pipeline":null)", R"("aud":null)",
        R"("aud":"tracksplit")", R"("aud":["billing","tracksplit"])", R"("exp":253402300799)"})
    EXPECT_EQ(get_refusal(sign_jwt(R"({"kid":null})", R"({"scope":"publish","sub":"news",)" + claim + '}')),
              "")
        << claim;
}

TEST(AccessTokenTest, FitsAnSrtStreamIdOrIsRefused) {
  EXPECT_NO_THROW(signer.issue_token(std::string(128, 'a'), now + 2'000'000'000s));
  const PublishGrant grant{{"studio", {"es", "fr", "de", "ja"}, 30s}, {20'000, 1000}};
  EXPECT_NO_THROW(signer.issue_token(std::string(48, 'a'), now + 2'000'000'000s, grant));
  EXPECT_THROW(signer.issue_token(std::string(128, 'a'), {}, grant), std::invalid_argument);
}

TEST(AccessTokenTest, EachTokenHasItsOwnRevocationId) {
  const std::string token = signer.issue_token("news");
  const std::string id = signer.check_token("news", token, now).token_id;
  EXPECT_EQ(get_revocation_id(token), id);
  EXPECT_EQ(get_revocation_id(id), id);
  EXPECT_NE(get_revocation_id(signer.issue_token("news")), id);
  EXPECT_EQ(get_revocation_id("token-shop"), "token-shop");
  for (const std::string& text :
       {token.substr(0, token.size() - 1), std::string("news"), std::string("token-shop.key")})
    EXPECT_THROW(get_revocation_id(text), std::invalid_argument);
}

TEST(AccessTokenTest, SessionTokenStandsForItsTokenInOneBroadcast) {
  const TokenKey second_key{"playback-shop", std::string(32, 's')};
  const TokenSigner signer(TokenScope::playback, {{"playback", secret}, second_key});
  const TokenSigner::Time expiry{1000s};
  const std::string token = TokenSigner(TokenScope::playback, {second_key}).issue_token("news", expiry);
  const std::string session = derive_session_token(token, {"news", ChannelId{7}, "127.0.0.1"});

  const SessionScope roamed{"news", ChannelId{7}, "127.0.0.2"};
  EXPECT_EQ(signer.check_session_token(roamed, session, expiry - 1s).token_id, get_revocation_id(token));
  EXPECT_EQ(signer.check_session_token(roamed, session, expiry).refusal, "the playback token has expired");
  EXPECT_TRUE(signer.check_session_token({"news", ChannelId{8}}, session, expiry - 1s).refusal);
  EXPECT_TRUE(signer.check_session_token({"sport", ChannelId{7}}, session, expiry - 1s).refusal);
  EXPECT_TRUE(signer.check_session_token(roamed, token, expiry - 1s).refusal);
  EXPECT_TRUE(signer.check_token("news", session, expiry - 1s).refusal);
}

TEST(AccessTokenTest, RefusesAShortKey) {
  EXPECT_THROW(TokenSigner(TokenScope::admin, {{"admin", "short"}}), std::invalid_argument);
}

}  // namespace
}  // namespace tracksplit
