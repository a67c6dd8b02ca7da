#include "cli/commands.h"
#include "cli/standard_output.h"
#include "security/credentials.h"

namespace tracksplit {
namespace {

struct TokenFlags {
  std::string scope;
  std::string channel;
  std::string credentials_directory;
  std::optional<int64_t> lifetime_s;
};

const std::map<std::string, TokenScope> scopes{
    {"publish", TokenScope::publish}, {"playback", TokenScope::playback}, {"admin", TokenScope::admin}};

void print_token(const TokenFlags& flags) {
  const TokenScope scope = scopes.at(flags.scope);
  if (flags.channel.empty() != (scope == TokenScope::admin)) {
    throw CLI::ValidationError("channel", "publish and playback tokens need one; admin tokens have none");
  }
  std::optional<TokenSigner::Time> expiry;
  if (flags.lifetime_s)
    expiry = std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()) +
             std::chrono::seconds(*flags.lifetime_s);
  const TokenSigner signer = Credentials(flags.credentials_directory).load_token_signer();
  print_output(signer.issue_token(scope, flags.channel, expiry) + '\n');
}

}  // namespace

void add_token_command(CLI::App& app) {
  const auto flags = std::make_shared<TokenFlags>();
  CLI::App* command = app.add_subcommand("token", "Print a publish, playback or admin token");
  command->add_option("scope", flags->scope, "What the token allows")
      ->required()
      ->check(CLI::IsMember(scopes));
  command->add_option("channel", flags->channel, "The channel of a publish or playback token");
  command->add_option("--credentials", flags->credentials_directory, "The authority's or a node's directory")
      ->required()
      ->envname("TRACKSPLIT_CREDENTIALS");
  command->add_option("--expires-in-s", flags->lifetime_s, "Lifetime; default: unlimited")
      ->check(CLI::Range(int64_t{1}, int64_t{1} << 32));
  command->callback([flags] { print_token(*flags); });
}

}  // namespace tracksplit
