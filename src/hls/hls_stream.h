#pragma once

#include "hls/playlist.h"
#include "net/runtime.h"

namespace tracksplit {

/// The edge's side of HLS.
struct BundleSource {
  /// Opens a viewer connection that needs no token, and on which an empty language selects the first.
  std::function<std::unique_ptr<Connection>()> connect;
  /// These describe an incarnation that has just been accepted on such a connection.
  std::function<std::vector<std::string>(ChannelId)> get_languages;
  std::function<BundleIndex(ChannelId)> get_released_end;
};

/// The renditions of a channel's current incarnation. It starts far enough in the past to have every segment
/// that another edge's playlist lists, so a cache or a player can change edges at any request.
class HlsStream {
 public:
  /// Receives the rendition that has a new part or segment, or null if the stream's state has changed. It
  /// must not destroy the stream.
  using ChangeHandler = std::function<void(const NamedRendition*)>;

  HlsStream(const BundleSource& source, const CmafMuxer& muxer, std::string channel_name,
            ChangeHandler on_change);

  void advance_time(Duration elapsed_time);

  /// None until the edge has answered.
  ChannelId get_incarnation() const { return incarnation_; }
  const std::vector<NamedRendition>& get_renditions() const { return renditions_; }
  /// The rendition has caught up with the live output and has a complete segment, or has finished.
  bool is_ready(const NamedRendition& named) const;
  /// `named` must have a segment.
  const Bytes& get_media_playlist(const NamedRendition& named) const;
  /// The incarnation has ended or has been replaced.
  bool is_finished() const { return !renditions_.empty() && renditions_.front().rendition.is_finished(); }
  /// A failed stream stays so; its replacement produces the same bytes.
  const std::optional<Error>& get_error() const { return error_; }

 private:
  std::unique_ptr<Connection> open_connection(const WatchRequest& request,
                                              std::function<void(const Frame&)> on_frame);
  /// The probe finds the incarnation, and its first bundle gives the bundle rate.
  void handle_probe_message(const WatchAccepted& accepted);
  void handle_probe_message(const Bundle& bundle);
  void handle_probe_message(const WatchEnded&);
  void start_outputs();
  void handle_output_frame(size_t output_index, const Frame& frame);
  void add_bundle(size_t output_index, const Bundle& bundle);
  void finish_output(size_t output_index);
  void handle_error(const Error& error);

  const BundleSource& source_;
  const CmafMuxer& muxer_;
  std::string channel_name_;
  ChangeHandler on_change_;
  ChannelId probed_incarnation_ = ChannelId::none;
  ChannelId incarnation_ = ChannelId::none;
  std::vector<std::string> languages_;
  /// The latest bundle when the stream started.
  BundleIndex live_index_ = 0;
  BundleIndex first_index_ = 0;
  EarlierVideo earlier_video_ = EarlierVideo::possible;
  /// The probe, and then one per output until it finishes.
  std::vector<std::unique_ptr<Connection>> connections_;
  /// Video, captions, then the audio of each output.
  std::vector<NamedRendition> renditions_;
  std::optional<Error> error_;
};

}  // namespace tracksplit
