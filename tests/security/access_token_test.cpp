#include "security/access_token.h"

#include <gmock/gmock.h>

#include "core/time.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::Optional;

const TokenSigner signer("0123456789abcdef0123456789abcdef");
constexpr TokenSigner::Time now(1000s);

TEST(AccessTokenTest, FollowsTheDocumentedRecipe) {
  // printf publish:2000:news | openssl dgst -sha256 -hmac 0123456789abcdef0123456789abcdef
  EXPECT_EQ(signer.issue_token(TokenScope::publish, "news", now + 1000s),
            "2000.de91820e5c3a7aba68f8ac3df735c26a39849cf91e11901795a756cd9154d403");
}

TEST(AccessTokenTest, IsValidOnlyForItsScopeChannelAndKey) {
  const std::string token = signer.issue_token(TokenScope::publish, "news", std::nullopt);
  EXPECT_EQ(signer.check_token(TokenScope::publish, "news", token, now), std::nullopt);
  EXPECT_THAT(signer.check_token(TokenScope::publish, "sport", token, now), Optional(HasSubstr("not valid")));
  EXPECT_THAT(signer.check_token(TokenScope::playback, "news", token, now), Optional(HasSubstr("not valid")));
  EXPECT_THAT(TokenSigner(std::string(32, 'x')).check_token(TokenScope::publish, "news", token, now),
              Optional(HasSubstr("not valid")));
  EXPECT_THAT(signer.check_token(TokenScope::publish, "news", "", now), Optional(HasSubstr("missing")));
  for (const std::string& damaged :
       {token.substr(0, token.size() - 1), token + "0", std::string("."), std::string(99, '9')}) {
    EXPECT_THAT(signer.check_token(TokenScope::publish, "news", damaged, now),
                Optional(HasSubstr("not valid")));
  }
}

TEST(AccessTokenTest, ExpiresAndCannotBeExtended) {
  const std::string token = signer.issue_token(TokenScope::playback, "news", now + 1s);
  EXPECT_EQ(signer.check_token(TokenScope::playback, "news", token, now), std::nullopt);
  EXPECT_THAT(signer.check_token(TokenScope::playback, "news", token, now + 1s),
              Optional(HasSubstr("expired")));
  EXPECT_THAT(signer.check_token(TokenScope::playback, "news", "9" + token, now),
              Optional(HasSubstr("not valid")));
}

TEST(AccessTokenTest, RefusesAShortKey) { EXPECT_THROW(TokenSigner("short"), std::invalid_argument); }

}  // namespace
}  // namespace tracksplit
