#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/identifiers.h"
#include "base/core/picture_size.h"
#include "base/core/unit.h"

namespace tracksplit {

enum class MediaFormat : uint8_t {
  synthetic = 0,
  /// H.264 in Annex B with parameter sets before every keyframe; AAC in ADTS.
  h264_aac = 1,
};

/// What a publisher declares about one source. Admission reserves capacity from it.
struct SourceRate {
  static constexpr size_t base_field_count = 2;
  /// Nominal time between units; zero if the channel has no such source.
  Duration unit_interval{};
  uint32_t kbps = 0;

  bool is_present() const { return unit_interval > 0us; }
  bool operator==(const SourceRate&) const = default;
};

/// The part of a request that decides what viewers get. On a cluster with credentials, the operator owns it.
struct ChannelSettings {
  static constexpr size_t base_field_count = 3;
  std::string pipeline;
  std::vector<std::string> languages;
  Duration playout_delay{};

  bool operator==(const ChannelSettings&) const = default;
};

/// What a publisher asks for. The coordinator expands it into a ChannelConfig.
struct ChannelRequest {
  static constexpr size_t base_field_count = 6;
  std::string name;
  /// A pipeline of the cluster configuration, or empty for the default of `format`.
  std::string pipeline;
  MediaFormat format = MediaFormat::synthetic;
  /// Empty selects the pipeline's languages.
  std::vector<std::string> languages;
  PerSource<SourceRate> rates;
  /// Zero releases each bundle at once.
  Duration playout_delay{};
  /// The largest picture of the channel, for which admission reserves capacity.
  std::optional<PictureSize> picture_size;
  /// Set by the ingest: what a publish token without a grant got when the broadcast started.
  ChannelSettings policy_settings;

  /// Client protocol 1, and data that 0.1.0 stored, give the size as the suffix "@WIDTHxHEIGHT" of
  /// `pipeline`.
  void finish_decoding() { picture_size = take_picture_size_suffix(pipeline); }
  /// The inverse of finish_decoding().
  ChannelRequest to_client_format() const {
    ChannelRequest request = *this;
    if (picture_size) request.pipeline += '@' + picture_size->format();
    request.picture_size.reset();
    request.policy_settings = {};
    return request;
  }
  PictureSize get_picture_size() const { return picture_size.value_or(default_picture_size); }
  bool operator==(const ChannelRequest&) const = default;
};

/// Of the names of pipelines, stages and languages.
inline constexpr size_t max_identifier_size = 32;

struct StageConfig {
  static constexpr size_t base_field_count = 5;
  /// Selects the implementation on the processor.
  std::string kind;
  /// A JSON object that only the implementation interprets.
  std::string parameters;
  Duration cpu_per_unit{};
  /// The longest time that a healthy processor needs for one unit, jitter and bursts included.
  Duration max_latency{};
  /// Public viewers never receive this stage's unprocessed input.
  bool privacy = false;
  /// Video: the part of `cpu_per_unit` that a lane spends on the frames of the other lanes too.
  Duration decode_cpu_per_unit{};
  /// Video: fewer lanes cannot keep up, however large their processors are.
  uint8_t min_lane_count = 1;
  /// The version of the ParameterChange that set `parameters`; zero for the pipeline's own.
  uint32_t parameters_version = 0;
  /// Audio: the time in which a new lease starts and answers the units that its predecessor left undecided.
  /// Nonzero declares a sentence stage, whose results may have unit_flags::continued and a replay_count.
  Duration max_replay_time{};

  bool has_sentences() const { return max_replay_time > 0us; }
  bool operator==(const StageConfig&) const = default;
};

/// Of one channel. Lanes do not count as tracks here.
inline constexpr size_t max_track_count = 32;
inline constexpr size_t max_lane_count = 32;
inline constexpr size_t max_language_count = 16;
/// The name of the output with the source's own language. If a channel has it, it is the first.
inline constexpr std::string_view original_language = "original";
inline constexpr size_t max_output_count = max_language_count + 1;
/// The longest chain of stages from a source to an output.
inline constexpr size_t max_stage_depth = 4;

/// The positions that a track decides: every `count`-th one.
struct Lane {
  uint8_t index = 0;
  uint8_t count = 1;

  bool contains(Position position) const { return find_next(position) == position; }
  /// Returns its first position at or after `position`.
  Position find_next(Position position) const {
    return count == 1 ? position : position + (index + count - to_integer(position) % count) % count;
  }
  bool operator==(const Lane&) const = default;
};

/// A lane's name is that of its stage, this character and its index.
inline constexpr char lane_separator = '#';

struct TrackConfig {
  static constexpr size_t base_field_count = 5;
  std::string name;
  /// Also selects the processor pool.
  Source source = Source::video;
  /// An earlier track of the same source, or empty to read the source. Always empty for video.
  std::optional<TrackIndex> input;
  StageConfig stage;
  /// Reserved processor time, in millionths of a core.
  uint64_t cost_microcores = 0;
  /// Set for a lane of an analyser, which decodes every frame and returns annotations for its own frames.
  std::optional<Lane> lane;
  /// Video: the first of the consecutive lanes whose annotations accompany this track's source frames.
  std::optional<TrackIndex> analyser;

  Lane get_lane() const { return lane.value_or(Lane{}); }
  std::string get_name_without_lane() const { return name.substr(0, name.find(lane_separator)); }
  bool operator==(const TrackConfig&) const = default;
};

/// One language version. Its video is ChannelConfig::tracks[video_track].
struct OutputConfig {
  static constexpr size_t base_field_count = 3;
  std::string language;
  TrackIndex audio_track = 0;
  std::optional<TrackIndex> caption_track;
  /// A bundle is released only with its own captions, which the output's delay leaves time for. Only mergers
  /// of peer protocol 4 apply it.
  bool waits_for_captions = false;

  bool operator==(const OutputConfig&) const = default;
};

/// The track that renders the video of all outputs. Lanes follow the audio tracks.
inline constexpr TrackIndex video_track = 0;

/// New parameters for one stage of a live channel, until its leader has tried them.
struct ParameterChange {
  static constexpr size_t base_field_count = 3;
  /// Counts the channel's changes, withdrawn ones too.
  uint32_t version = 0;
  std::vector<TrackIndex> tracks;
  std::string parameters;

  bool is_pending() const { return !tracks.empty(); }
  void apply_to(StageConfig& stage) const {
    stage.parameters = parameters;
    stage.parameters_version = version;
  }
  bool operator==(const ParameterChange&) const = default;
};

/// How the cost of the video stage `name` grows with the picture size; PipelineStage describes the fields.
struct VideoCostModel {
  static constexpr size_t base_field_count = 5;
  std::string name;
  Duration cpu_per_megapixel{};
  Duration decode_cpu_per_megapixel{};
  uint32_t max_megapixels_per_second = 0;
  uint32_t thread_count = 0;

  bool operator==(const VideoCostModel&) const = default;
};

inline constexpr uint8_t min_payload_copy_count = 2;
inline constexpr uint8_t max_payload_copy_count = 3;

/// Only the reservation and the stage parameters change during an incarnation.
struct ChannelConfig {
  static constexpr size_t base_field_count = 4;
  ChannelRequest request;
  std::vector<TrackConfig> tracks;
  std::vector<OutputConfig> outputs;
  Duration retention = 60s;

  /// The language of the original output and of shared captions; empty if unknown.
  std::string source_language;
  /// What the empty fields of a request for this channel mean.
  ChannelSettings defaults;
  /// An operator has chosen `defaults`, and allows these bit rates.
  bool is_created_by_operator = false;
  PerSource<uint32_t> operator_kbps;
  ParameterChange parameter_change;
  /// One for each video stage, so that the reservation can rise after the pipeline was edited. Empty if a
  /// release before 0.4.0 admitted the broadcast.
  std::vector<VideoCostModel> video_cost_models;
  /// What `channel create` has set for this broadcast or an earlier one; see get_operator_settings.
  ChannelSettings operator_settings;
  /// The bit rates that `channel create` gave explicitly, which limit publishers; otherwise zero.
  PerSource<uint32_t> operator_max_kbps;
  /// Increases with each change of this configuration, so that its copies can be ordered.
  uint32_t revision = 0;
  /// The version of the stored show that the broadcast follows, whatever its publishers request; otherwise 0.
  uint64_t show_version = 0;
  /// The store in which the broadcast is recorded; empty if it is not.
  std::string recording_store;
  /// Read it through count_payload_copies.
  uint8_t payload_copy_count = max_payload_copy_count;

  bool operator==(const ChannelConfig&) const = default;
};

}  // namespace tracksplit
