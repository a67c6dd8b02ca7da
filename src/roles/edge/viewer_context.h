#pragma once

#include "roles/edge/adaptive_sender.h"
#include "roles/edge/viewer_admission.h"
#include "roles/edge/write_group.h"

namespace tracksplit {

struct ViewerCounters {
  uint64_t admitted_viewer_count = 0;
  uint64_t refused_viewer_count = 0;
  uint64_t slow_viewer_count = 0;
  uint64_t cut_off_viewer_count = 0;
  uint64_t switch_advice_count = 0;
  uint64_t sent_bundle_count = 0;
  AdaptationCounters adaptation;
};

enum class ViewerOrigin : uint8_t { network, browser, internal };

/// What all sessions of an edge share.
struct ViewerContext {
  Runtime& runtime;
  const Directory& directory;
  const EdgeOptions& options;
  FeedPool& feeds;
  EdgeTopology& topology;
  ViewerAdmission& admission;
  WriteGroupPool& write_groups;
  /// Must destroy the session with this id.
  std::function<void(uint64_t id)> on_finished;
  ViewerCounters counters;
  /// The admitted sessions of packagers, recorders, pushes and thumbnails. They are load, but no audience.
  size_t internal_viewer_count = 0;
};

}  // namespace tracksplit
