#pragma once

#include "base/net/frame_splitter.h"
#include "client/cue_receiver.h"
#include "media/recording/export_context.h"
#include "media/recording/recording_index.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

/// The edge has closed a viewer connection for a reason that a reconnect does not remove.
class WatchError : public std::runtime_error {
 public:
  WatchError(const Error& error, const ReadPosition& position)
      : std::runtime_error("cannot read the broadcast: " + error.message),
        code_(error.code),
        position_(position) {}
  ErrorCode get_code() const { return code_; }
  const ReadPosition& get_position() const { return position_; }

 private:
  ErrorCode code_;
  ReadPosition position_;
};

/// An export's viewer of one output. It gets only released bundles, with all renditions, and each unit once
/// across takeovers. The edge sends no more than it reads.
class OutputReader {
 public:
  using Event = std::variant<FeedDescription, PositionedBundle, UnitsLost, WatchEnded>;
  /// Returns true to ask for the archive again, and false to continue without it.
  using ArchivePolicy = std::function<bool(const ArchiveUnavailable&)>;

  /// An empty `language` selects the first output. Without `position`, it starts at the latest keyframe.
  OutputReader(const ExportContext& context, std::string language, std::optional<ReadPosition> position,
               ArchivePolicy should_await_archive = nullptr);

  /// Returns nothing if no event has arrived. A FeedDescription precedes the first bundle. Throws WatchError.
  std::optional<Event> read_event();
  Event wait_for_event();
  /// Returns when one of `readers` may have an event, or after a short time.
  static void wait_for_input(std::span<const OutputReader* const> readers);

  const ReadPosition& get_position() const { return position_; }

 private:
  void open_connection();
  std::optional<Frame> read_frame();
  std::optional<Event> handle_frame(const Frame& frame);
  void handle_error(const Error& error);

  const ExportContext& context_;
  std::string language_;
  ReadPosition position_;
  ArchivePolicy should_await_archive_;
  UniqueDescriptor socket_;
  FrameSplitter splitter_;
  CueReceiver cues_;
  /// Since the last bundle.
  int error_count_ = 0;
};

}  // namespace tracksplit
