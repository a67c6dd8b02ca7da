#include "roles/merger/logged_input.h"

#include "channel/merge/merge_state.h"

namespace tracksplit {

std::optional<InputState> replay_cached_input(const ReplicaLog& log) {
  const auto index = log.find_checkpoint(std::numeric_limits<BundleIndex>::max(), log.get_last_index());
  if (!index || !log.is_cached(*index + 1)) return std::nullopt;
  InputState input = *index == LogIndex{}
                         ? MergeState(log.get_config()).get_input()
                         : decode<ChannelSnapshot>(log.get_checkpoint(*index).snapshot).input;
  input.arrival_shift = {};
  const LogSuffix suffix = log.get_cached_suffix(*index + 1, std::numeric_limits<size_t>::max());
  for (const LogEntry& entry : decode_entries(suffix.entries)) {
    std::visit(
        [&](const auto& record) {
          if constexpr (requires { input.apply_record(record); }) input.apply_record(record);
        },
        entry.record);
  }
  return input;
}

}  // namespace tracksplit
