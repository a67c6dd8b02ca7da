#pragma once

#include "hls/playlist.h"
#include "net/runtime.h"
#include "protocol/directory_entries.h"

namespace tracksplit {

/// The edge's side of HLS.
struct BundleSource {
  /// Opens a viewer connection that needs no token.
  std::function<std::unique_ptr<Connection>()> connect;
  /// These describe an incarnation that has just been accepted on such a connection.
  std::function<std::vector<std::string>(ChannelId)> get_languages;
  std::function<BundleIndex(ChannelId)> get_released_end;
  /// These read the edge's view of the directory.
  std::function<const ChannelEntry*(ChannelId)> find_channel;
  std::function<bool(const std::string&)> is_channel_stopped;
  std::function<uint64_t()> get_cluster_id;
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
  /// Part of the URLs of media, because every new cluster has the same incarnations again.
  std::string get_cluster_tag() const;
  const std::string& get_source_language() const { return source_language_; }
  /// The time since an operator stopped the channel; nothing if none has.
  std::optional<Duration> get_time_since_stop() const;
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
  std::string source_language_;
  bool has_per_language_captions_ = false;
  /// The latest bundle when the stream started.
  BundleIndex live_index_ = 0;
  BundleIndex first_index_ = 0;
  EarlierVideo earlier_video_ = EarlierVideo::possible;
  /// The probe, and then one per output until it finishes.
  std::vector<std::unique_ptr<Connection>> connections_;
  /// The video is first.
  std::vector<NamedRendition> renditions_;
  /// For each output, the indices of its audio and its captions in `renditions_`.
  std::vector<std::vector<size_t>> output_renditions_;
  std::optional<Error> error_;
  std::optional<Duration> time_since_stop_;
};

}  // namespace tracksplit
