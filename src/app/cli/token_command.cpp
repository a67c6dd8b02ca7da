#include "app/admin/admin_permissions.h"
#include "app/cli/commands.h"
#include "app/cli/standard_output.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

struct TokenFlags {
  std::string scope;
  std::string channel;
  std::string credentials_directory;
  std::string key_id;
  std::optional<int64_t> lifetime_s;
  bool has_no_expiry = false;
  PublishGrant grant;
  AdminGrant admin_grant;
};

constexpr std::chrono::seconds default_lifetime = 24h;

const std::map<std::string, TokenScope> scopes{
    {"publish", TokenScope::publish}, {"playback", TokenScope::playback}, {"admin", TokenScope::admin}};

std::optional<TokenSigner::Time> compute_expiry(const TokenFlags& flags, TokenScope scope) {
  const auto now = std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now());
  if (flags.lifetime_s) return now + std::chrono::seconds(*flags.lifetime_s);
  // A publish token is a stream key, which an encoder stores.
  if (flags.has_no_expiry || scope == TokenScope::publish) return std::nullopt;
  // With the default lifetime, the token of a whole CDN would expire a day later.
  if (flags.channel == any_channel)
    throw CLI::ValidationError("channel", "a token for all channels needs --expires-in-s or --no-expiry");
  return now + default_lifetime;
}

void print_token(const TokenFlags& flags) {
  // The parser cannot require these two, because the subcommands do without them.
  if (flags.scope.empty()) throw CLI::RequiredError("scope");
  if (flags.credentials_directory.empty()) throw CLI::RequiredError("--credentials");
  const TokenScope scope = scopes.at(flags.scope);
  if (flags.channel.empty() != (scope == TokenScope::admin)) {
    throw CLI::ValidationError("channel", "publish and playback tokens need one; admin tokens have none");
  }
  if (flags.channel == any_channel && scope != TokenScope::playback)
    throw CLI::ValidationError("channel", "only a playback token can be valid for all channels");
  if (flags.grant != PublishGrant{} && scope != TokenScope::publish)
    throw CLI::ValidationError("scope", "only a publish token has a grant");
  if (flags.admin_grant != AdminGrant{} && scope != TokenScope::admin)
    throw CLI::ValidationError("scope", "only an admin token has --permissions or --prefix");
  const std::optional<TokenSigner::Time> expiry = compute_expiry(flags, scope);
  const TokenSigner signer = Credentials(flags.credentials_directory).load_token_signer(scope, flags.key_id);
  print_output(signer.issue_token(flags.channel, expiry, flags.grant, flags.admin_grant) + '\n');
}

void add_grant_flags(CLI::App& command, PublishGrant& grant) {
  command.option_defaults()->group("Grant of a publish token");
  command.add_option("--pipeline", grant.settings.pipeline, "The channel's pipeline");
  command.add_option("--languages", grant.settings.languages, "The channel's languages")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option_function<uint32_t>(
      "--playout-delay-ms", [&grant](uint32_t delay_ms) { grant.settings.playout_delay = delay_ms * 1ms; },
      "The channel's playout delay");
  command.add_option("--max-video-kbps", grant.max_kbps.video, "Replaces security.max_video_kbps");
  command.add_option("--max-audio-kbps", grant.max_kbps.audio, "Replaces security.max_audio_kbps");
  command.add_flag("--unrestricted", grant.is_unrestricted,
                   "The publisher may choose any settings and rates, even a pipeline without blur");
}

void add_admin_grant_flags(CLI::App& command, AdminGrant& grant) {
  command.option_defaults()->group("Limits of an admin token");
  command.add_option("--permissions", grant.permissions, "Only these parts of the admin API")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(std::vector<std::string>(permission_names.begin(), permission_names.end())));
  command.add_option("--prefix", grant.prefix, "Only the shows and channels whose names start with this");
}

}  // namespace

void add_token_command(CLI::App& app) {
  const auto flags = std::make_shared<TokenFlags>();
  CLI::App* command = app.add_subcommand("token", "Print a publish, playback or admin token, or revoke one");
  add_revocation_commands(*command->require_subcommand(0, 1));
  command->add_option("scope", flags->scope, "What the token allows")->check(CLI::IsMember(scopes));
  command->add_option("channel", flags->channel,
                      "The channel of a publish or playback token; '*' is a CDN's, for all channels");
  command->add_option("--credentials", flags->credentials_directory, "A directory with the scope's key")
      ->envname("TRACKSPLIT_CREDENTIALS");
  command->add_option("--key-id", flags->key_id,
                      "Sign with the file KEY_ID.key instead of the scope's first key");
  command
      ->add_option("--expires-in-s", flags->lifetime_s,
                   "Lifetime; default: a day, or unlimited for a publish token")
      ->check(CLI::Range(int64_t{1}, int64_t{1} << 32));
  command->add_flag("--no-expiry", flags->has_no_expiry, "The token lasts until it or its key is revoked")
      ->excludes("--expires-in-s");
  add_grant_flags(*command, flags->grant);
  add_admin_grant_flags(*command, flags->admin_grant);
  command->callback([flags, command] {
    if (command->get_subcommands().empty()) print_token(*flags);
  });
}

}  // namespace tracksplit
