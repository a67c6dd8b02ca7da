#include "base/security/credentials.h"

#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>

#include "app/launcher/temporary_directory.h"
#include "base/net/socket.h"
#include "base/security/reloading_signer.h"
#include "base/security/sandbox.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() { create_credentials({root_ / "authority", output_}); }

  static bool is_accepted(const fs::path& directory, TokenScope scope, const TokenSigner& issuer) {
    return !Credentials(directory)
                .load_token_signer(scope)
                .check_token("", "0." + issuer.compute_signature("", "0").value(), {})
                .refusal;
  }
  static TokenKey read_key(const fs::path& path) {
    TokenKey key;
    std::ifstream(path) >> key.secret;
    return key;
  }
  bool run_sandboxed(const std::string& script) const {
    const UniqueDescriptor input(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    int status = 0;
    waitpid(spawn_sandboxed("/bin/sh", {"-c", "exec >/dev/null 2>&1; cd \"$0\" && " + script, root_},
                            input.get()),
            &status, 0);
    return status == 0;
  }

  TemporaryDirectory directory_;
  fs::path root_ = directory_.get_path();
  fs::path output_ = root_ / "credentials";
};

TEST_F(CredentialsTest, TheSecretIsTheFirstLineOfAKeyFile) {
  const std::string secret(32, 's');
  const auto load_secret = [&](const std::string& content) {
    std::ofstream(output_ / "token-shop.key") << content;
    return Credentials(output_).load_token_key("token-shop").secret;
  };
  EXPECT_EQ(load_secret(secret + "\n# The shop's backend\n"), secret);
  EXPECT_EQ(load_secret("\xEF\xBB\xBF\r\n" + secret + " \r\nmore\r\n"), secret);
  EXPECT_THROW(load_secret("short\n" + secret), std::invalid_argument);
  EXPECT_THROW(load_secret("# The key of the shop's backend, from January\n" + secret),
               std::invalid_argument);
  EXPECT_THROW(load_secret("-----BEGIN OPENSSH PRIVATE KEY-----\n" + secret), std::invalid_argument);
}

TEST_F(CredentialsTest, AWithdrawnKeyBecomesInvalidWhateverTheOtherFilesHold) {
  const fs::path directory = output_ / "ingest";
  std::ofstream(directory / "token-a.key") << std::string(32, 'a');
  std::ofstream(directory / "token-b.key") << std::string(32, 'b');
  std::map<std::string, std::string> tokens;
  for (const char* id : {"token", "token-a", "token-b"})
    tokens[id] = Credentials(directory).load_token_signer(TokenScope::publish, id).issue_token("news");
  const ReloadingSigner signer(Credentials(directory), TokenScope::publish);
  const auto is_valid = [&](const char* id) {
    return !signer.get_signer()->check_token("news", tokens[id], {}).refusal;
  };
  const auto wait_for_refusal = [&](const char* id) {
    for (int count = 0; count < 1000 && is_valid(id); ++count) std::this_thread::sleep_for(10ms);
    EXPECT_FALSE(is_valid(id)) << id;
  };
  fs::resize_file(directory / "token-a.key", 0);
  wait_for_refusal("token-a");
  EXPECT_TRUE(is_valid("token-b"));
  fs::remove(directory / "token-b.key");
  wait_for_refusal("token-b");
  EXPECT_TRUE(is_valid("token"));
  fs::remove(directory / "token-a.key");
  fs::remove(directory / "token.key");
  wait_for_refusal("token");
  EXPECT_EQ(signer.get_signer()->compute_signature("news", "0"), std::nullopt);
}

TEST_F(CredentialsTest, NodeStartsWithAnInvalidKeyUnlessNoKeyIsValid) {
  const Credentials credentials(output_ / "ingest");
  const std::string token = credentials.load_token_signer(TokenScope::publish).issue_token("news");
  std::ofstream(output_ / "ingest/token-shop.key") << "";
  EXPECT_FALSE(
      ReloadingSigner(credentials, TokenScope::publish).get_signer()->check_token("news", token, {}).refusal);
  fs::resize_file(output_ / "ingest/token.key", 0);
  EXPECT_THROW(ReloadingSigner(credentials, TokenScope::publish), std::invalid_argument);
}

TEST_F(CredentialsTest, OnlyUnchangedKeysStayValidAtTheLimitOfDescriptors) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer's type checks need descriptors";
#endif
  const Credentials credentials(output_ / "ingest");
  const fs::path path = output_ / "ingest/token-shop.key";
  std::ofstream(path) << std::string(32, 's');
  const std::string kept_token = credentials.load_token_signer(TokenScope::publish).issue_token("news");
  const std::string token =
      credentials.load_token_signer(TokenScope::publish, "token-shop").issue_token("news");
  const ReloadingSigner signer(credentials, TokenScope::publish);
  const auto is_valid = [&](const std::string& text) {
    return !signer.get_signer()->check_token("news", text, {}).refusal;
  };
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low_limit{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low_limit);
  fs::resize_file(path, 0);
  for (int count = 0; count < 1000 && is_valid(token); ++count) std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(is_valid(token));
  EXPECT_TRUE(is_valid(kept_token));
  setrlimit(RLIMIT_NOFILE, &limit);
}

TEST_F(CredentialsTest, KeysOfOneRoleIssueNoTokenThatAnotherAccepts) {
  const std::map<std::string, TokenScope> scopes{
      {"ingest", TokenScope::publish}, {"edge", TokenScope::playback}, {"coordinator", TokenScope::admin}};
  for (const char* issuer : {"coordinator", "ingest", "merger", "video", "audio", "edge"}) {
    for (const auto& [verifier, scope] : scopes) {
      bool has_key = false;
      for (const fs::directory_entry& file : fs::directory_iterator(output_ / issuer)) {
        if (const TokenKey key = read_key(file); !key.secret.starts_with("-----"))
          has_key |= is_accepted(output_ / verifier, scope, TokenSigner(scope, {key}));
      }
      EXPECT_EQ(has_key, issuer == verifier) << issuer << " " << verifier;
    }
  }
}

TEST_F(CredentialsTest, ApiKeysLetCoordinatorsIssuePublishAndPlaybackTokens) {
  create_credentials(
      {.authority_directory = root_ / "authority", .output_directory = root_ / "new", .has_api_keys = true});
  const Credentials coordinator(root_ / "new/coordinator");
  EXPECT_TRUE(is_accepted(root_ / "new/ingest", TokenScope::publish,
                          coordinator.load_token_signer(TokenScope::publish)));
  EXPECT_TRUE(is_accepted(root_ / "new/edge", TokenScope::playback,
                          coordinator.load_token_signer(TokenScope::playback)));
  EXPECT_EQ(coordinator.list_key_ids(TokenScope::publish), std::vector<std::string>{"token-api"});
}

TEST_F(CredentialsTest, AnAuthorityKeepsItsTokenKeysAndGetsTheMissingOnes) {
  for (const char* name : {"admin.key", "playback.key"}) fs::remove(root_ / "authority" / name);
  create_credentials({root_ / "authority", root_ / "new"});
  const TokenKey key = read_key(root_ / "authority/token.key");
  EXPECT_TRUE(is_accepted(root_ / "new/ingest", TokenScope::publish, {TokenScope::publish, {key}}));
  EXPECT_FALSE(is_accepted(root_ / "new/edge", TokenScope::playback, {TokenScope::playback, {key}}));
  EXPECT_FALSE(is_accepted(root_ / "new/coordinator", TokenScope::admin, {TokenScope::admin, {key}}));
}

TEST_F(CredentialsTest, FurtherKeyIsTheSameAfterAnEditorHasSavedIt) {
  const TokenKey key{.secret = std::string(40, 'k')};
  std::ofstream(output_ / "ingest/token-shop.key") << "\xEF\xBB\xBF" << key.secret << "\r\n";
  EXPECT_TRUE(is_accepted(output_ / "ingest", TokenScope::publish, {TokenScope::publish, {key}}));
}

TEST_F(CredentialsTest, SandboxedProgramReadsEverythingButHiddenPaths) {
  if (!is_sandbox_supported()) GTEST_SKIP() << "the kernel has no Landlock";
  fs::create_directories(root_ / "work/nested");
  fs::create_directory_symlink(output_, root_ / "link");
  // Secret stores mount their files as links.
  fs::create_symlink(root_ / "authority/token.key", output_ / "token-linked.key");
  ASSERT_TRUE(run_sandboxed("cat credentials/video/node.key"));
  hide_from_sandboxes(root_ / "link/");
  for (const char* script :
       {"cat credentials/video/node.key", "cat link/token.key", "cat credentials/token-linked.key",
        "ln credentials/node.key work/key && cat work/key",
        "mv credentials work/ && cat work/credentials/node.key", ": </proc/$PPID/mem"})
    EXPECT_FALSE(run_sandboxed(script)) << script;
  EXPECT_TRUE(
      run_sandboxed("cp authority/ca.crt work/file && mv work/file work/nested && cat work/nested/file"));
  EXPECT_NE(read_key(output_ / "token.key").secret, "");
}

TEST_F(CredentialsTest, SandboxedProgramChangesNoHiddenPath) {
  if (!is_sandbox_supported()) GTEST_SKIP() << "the kernel has no Landlock";
  hide_from_sandboxes(output_);
  for (const char* script :
       {"echo x >credentials/token-own.key", "echo x >>credentials/token.key", "rm credentials/ca.crt",
        "mkdir credentials/new", "ln -s /etc/passwd credentials/token-link.key",
        "mv credentials/node.crt credentials/token-public.key", "mv credentials moved"})
    EXPECT_FALSE(run_sandboxed(script)) << script;
}

TEST_F(CredentialsTest, KeyStaysHiddenAfterARenewalThroughItsLink) {
  if (!is_sandbox_supported()) GTEST_SKIP() << "the kernel has no Landlock";
  for (const char* name : {"live", "archive", "other"}) fs::create_directory(root_ / name);
  const auto renew_key = [&](const std::string& target) {
    std::ofstream(root_ / target) << "key";
    fs::remove(root_ / "live/key.pem");
    fs::create_symlink("../" + target, root_ / "live/key.pem");
  };
  renew_key("archive/key1.pem");
  renew_key("archive/key2.pem");
  ASSERT_TRUE(run_sandboxed("cat live/key.pem"));
  hide_from_sandboxes(root_ / "live/key.pem");
  for (const char* target : {"archive/key3.pem", "other/key.pem"}) {
    renew_key(target);
    EXPECT_FALSE(run_sandboxed("cat live/key.pem || cat archive/key1.pem || cat archive/key2.pem")) << target;
  }
}

TEST_F(CredentialsTest, SecretInAnotherUsersDirectoryIsNoError) {
  fs::permissions(output_, fs::perms::none);
  // Root would pass any permission check.
  const int previous_user = setfsuid(65534);
  EXPECT_THROW(std::ignore = fs::exists(output_ / "token.key"), fs::filesystem_error);
  EXPECT_NO_THROW(hide_from_sandboxes(output_ / "token.key"));
  setfsuid(previous_user);
  fs::permissions(output_, fs::perms::owner_all);
}

}  // namespace
}  // namespace tracksplit
