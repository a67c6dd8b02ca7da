#pragma once

#include <nlohmann/json.hpp>

namespace tracksplit {

/// Adds the replica on the merger `name` to `channel["members"]`; `merger_status` is null if it did not
/// answer. The leader with the highest term also supplies `leader`, `tracks`, `recent_moves`, `late_frames`
/// and `has_publisher`.
void add_replica_status(nlohmann::json& channel, const std::string& name,
                        const nlohmann::json& merger_status);

/// Returns one sentence for each ingest that has refused an encoder of the channel, or gets no picture from
/// one.
std::vector<std::string> list_encoder_problems(const std::vector<nlohmann::json>& ingest_statuses);

/// Returns one sentence for each thing that is wrong with `channel`, the most severe first: the coordinator's
/// `diagnosis` with more detail on fallback, then `encoder_problems` and what the replicas show. `pools` is
/// that field of the active coordinator's status.
std::vector<std::string> diagnose_channel(const nlohmann::json& channel, const nlohmann::json& pools,
                                          const std::vector<std::string>& encoder_problems);

}  // namespace tracksplit
