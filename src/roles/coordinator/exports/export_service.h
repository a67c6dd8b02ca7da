#pragma once

#include "protocol/peer/control_messages.h"
#include "roles/coordinator/exports/export_leases.h"
#include "roles/coordinator/exports/recording_catalog.h"

namespace tracksplit {

/// Derives the recordings and pushes from the broadcasts and their shows, and follows them to their end.
class ExportService {
 public:
  ExportService(ClusterState& state, ExportLeases::Sender send,
                const std::function<Duration()>& get_unix_time);

  /// Reserves what a new broadcast of `name` needs, or returns the refusal.
  std::optional<Error> admit_broadcast(const std::string& name);
  /// Call it after a change of the channel or of its show. `channel` may be null.
  void update_exports(const ChannelEntry* channel);
  void handle_report(NodeId node, const ReportExports& report) { leases_.handle_report(node, report); }
  void check_exports();

  FindRecordingReply find_access(const FindRecording& request) const;
  /// The message of a successful reply is JSON. Throws std::invalid_argument.
  AdminReply handle_request(const ResourceRequest& request);
  /// Returns the state of each export of the running broadcast of `name`.
  nlohmann::json describe_exports(const std::string& name) const;
  /// Returns the gauges of the running recordings and pushes.
  nlohmann::json count_exports() const;

 private:
  struct Reservation {
    int64_t slot_count = 0;
    Instant expiry_time;
  };

  void start_recording(const ChannelEntry& channel);
  void update_pushes(const ChannelEntry& channel);
  void put_recording_task(const RecordingRecord& recording);
  /// Returns false if the export is over. `channel` may be null.
  bool check_recording(ExportLeases::Export& item, const ChannelEntry* channel);
  void finish_recording(RecordingRecord recording);
  void announce_failure(ExportLeases::Export& item) const;
  nlohmann::json describe_status(const ExportLeases::Export& item) const;
  nlohmann::json describe_recording(const RecordingRecord& recording) const;
  bool is_stopped(const RecordingRecord& recording) const;
  AdminReply delete_recording(RecordingRecord recording);

  ClusterState& state_;
  const std::function<Duration()> get_unix_time_;
  RecordingCatalog catalog_;
  ExportLeases leases_;
  /// By name, for the broadcasts that have not started their exports yet.
  std::map<std::string, Reservation> reservations_;
  Instant next_scan_time_ = Instant::min();
};

}  // namespace tracksplit
