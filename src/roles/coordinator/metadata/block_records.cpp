#include "roles/coordinator/metadata/block_records.h"

namespace tracksplit {
namespace {

constexpr std::pair<BlockKind, std::string_view> key_prefixes[] = {{BlockKind::channel, "stop/"},
                                                                   {BlockKind::credential, "revoke/"},
                                                                   {BlockKind::lost_merger, "lost/"},
                                                                   {BlockKind::settings, "settings/"}};

}  // namespace

std::string make_block_key(const AccessBlock& block) {
  for (const auto& [kind, prefix] : key_prefixes) {
    if (kind == block.kind) return std::string(prefix) + block.name;
  }
  return "";
}

std::optional<AccessBlock> parse_block(const IntentRecord& record) {
  for (const auto& [kind, prefix] : key_prefixes) {
    if (record.key.starts_with(prefix))
      return AccessBlock{kind, record.key.substr(prefix.size()), record.value.value_or("")};
  }
  return std::nullopt;
}

}  // namespace tracksplit
