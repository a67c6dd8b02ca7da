#include "roles/edge/bundle_cache.h"

#include <fmt/format.h>

#include <algorithm>

#include "adapters/stage/synthetic_renditions.h"
#include "base/core/checksum.h"
#include "base/core/held_picture.h"
#include "media/h264/renditions.h"
#include "roles/edge/viewer_protocol.h"

namespace tracksplit {
namespace {

/// Beyond either limit on the released bundles, they are evicted even if new viewers then wait for the next
/// join point. The channel's delays and rates bound the others.
constexpr size_t max_byte_count = 64 * 1024 * 1024;
constexpr size_t max_entry_count = 32768;
constexpr size_t audio_offset = frame_header_size + sizeof(BundleIndex);

void withhold_pictures(BundleVideo& video) {
  for (OutputUnit& frame : video.frames) {
    frame.unit.flags |= unit_flags::withheld;
    frame.unit.payload = {};
    frame.unit.checksum = compute_checksum({});
  }
}

Bytes encode_frame_prefix(BundleIndex index, const Bytes& audio, size_t video_size) {
  const FrameHeader header{.body_size = static_cast<uint32_t>(sizeof index + audio.size() + video_size),
                           .type = Bundle::type};
  Bytes prefix = Bytes::allocate(audio_offset + audio.size());
  std::memcpy(prefix.get_writable_data(), &header, frame_header_size);
  std::memcpy(prefix.get_writable_data() + frame_header_size, &index, sizeof index);
  std::copy_n(audio.data(), audio.size(), prefix.get_writable_data() + audio_offset);
  return prefix;
}

}  // namespace

Bytes BundleCache::Entry::get_audio(size_t output_index) const {
  const Bytes& prefix = frame_prefixes[output_index];
  TRACKSPLIT_CHECK(prefix.size() >= audio_offset);
  return prefix.slice(audio_offset, prefix.size() - audio_offset);
}

const Bytes& BundleCache::Entry::get_video(RenditionIndex rendition) const {
  static const Bytes no_video = encode_to_bytes(BundleVideo{});
  if (rendition == audio_only_rendition) return no_video;
  if (rendition == best_rendition || other_videos.empty()) return video;
  return other_videos[rendition == all_renditions ? 0 : std::min<size_t>(rendition, other_videos.size() - 1)];
}

size_t BundleCache::Entry::get_size() const {
  size_t size = video.size();
  for (const Bytes& other : other_videos) size += other.size();
  for (const Bytes& prefix : frame_prefixes) size += prefix.size();
  return size;
}

BundleCache::BundleCache(BundleIndex first_index, size_t output_count, MediaFormat format)
    : format_(format),
      first_index_(first_index),
      released_end_(first_index),
      outputs_(output_count, {first_index, first_index, first_index == 0 ? 0 : no_join_point}) {}

void BundleCache::set_delays(Duration playout_delay, const std::vector<Duration>& output_delays,
                             BundleIndex backlog_end) {
  if (!output_delays.empty() && output_delays.size() != outputs_.size()) {
    throw ProtocolError(
        fmt::format("delay_count={} differs from output_count={}", output_delays.size(), outputs_.size()));
  }
  schedule_ = ReleaseSchedule(first_index_, playout_delay, output_delays);
  backlog_end_ = backlog_end;
}

void BundleCache::set_references(const BundleVideo& video) {
  if (!entries_.empty()) return;
  // Its last frame would otherwise mark it as a held picture.
  BundleVideo shown = video;
  if (!shown.frames.empty()) shown.frames.back().unit.flags &= ~unit_flags::decode_only;
  references_ = Entry{};
  split_video(*references_, {.body = {encode_to_bytes(shown)}});
}

bool BundleCache::add_video(const EncodedVideoPart& part, const BundleArrival& arrival, Instant now) {
  if (part.index < get_video_end()) return false;
  if (part.index > get_video_end()) {
    throw ProtocolError(fmt::format("video part index={} skips index={}", part.index, get_video_end()));
  }
  Entry entry{.is_join_point = part.is_join_point,
              .losses = part.losses,
              .metadata = timeline_.add_part(part),
              .frame_prefixes = std::vector<Bytes>(outputs_.size())};
  split_video(entry, part);
  schedule_.add_bundle(arrival, now);
  // No later join point is due.
  if (schedule_.get_playout_delay() > 0us && schedule_.get_playout_time(part.index) > now)
    backlog_end_ = std::min(backlog_end_, part.index);
  for (RenditionIndex index = 0; index < max_rendition_count && !entry.has_replay; ++index)
    video_sizes_[index] += entry.get_video(index).size();
  video_duration_ += entry.frame_duration;
  byte_count_ += entries_.emplace_back(std::move(entry)).get_size();
  for (size_t index = 0; index < outputs_.size() && part.is_join_point; ++index) {
    // The cache's first join point applies before its release, because new viewers have no earlier one.
    if (outputs_[index].join_point == no_join_point ||
        (part.index < backlog_end_ && schedule_.get_release_time(part.index, index) <= now))
      outputs_[index].join_point = part.index;
  }
  return true;
}

void BundleCache::split_video(Entry& entry, const EncodedVideoPart& part) {
  auto video = decode<BundleVideo>(part.body.bytes);
  if (part.is_private) withhold_pictures(video);
  // A copy, which keeps the cache from retaining receive buffers that hold mostly other channels' data.
  entry.video = part.is_private ? encode_to_bytes(video) : Bytes::copy_from(part.body.bytes.as_text());
  if (is_held_picture(video)) {
    entry.has_held_picture = true;
    entry.other_videos = {std::move(entry.video), encode_to_bytes(BundleVideo{})};
    entry.video = entry.other_videos.back();
    return;
  }
  if (video.frames.empty()) return;
  entry.frame_duration = video.frames.back().unit.get_duration();
  entry.frame_timestamp = video.frames.back().unit.timestamp;
  entry.has_replay = video.frames.size() > 1;
  if (video.is_independent()) entry.keyframes.set();
  const VideoRenditions renditions =
      split_renditions(video, format_ == MediaFormat::h264_aac ? h264::split_frame : split_synthetic_frame);
  lowest_rendition_ = std::max<size_t>(renditions.size(), 1) - 1;
  if (renditions.empty()) return;
  entry.other_videos.push_back(std::exchange(entry.video, encode_to_bytes(renditions.front())));
  for (size_t index = 1; index < max_rendition_count; ++index) {
    if (index < renditions.size()) entry.other_videos.push_back(encode_to_bytes(renditions[index]));
    entry.keyframes[index] = renditions[std::min<size_t>(index, lowest_rendition_)].is_independent();
  }
}

bool BundleCache::add_audio(const EncodedAudioPart& part) {
  if (part.output_index >= outputs_.size()) {
    throw ProtocolError(fmt::format("audio part output_index={} is not below output_count={}",
                                    part.output_index, outputs_.size()));
  }
  Output& output = outputs_[part.output_index];
  if (part.index < output.received_end) return false;
  if (part.index > output.received_end || part.index >= get_video_end()) {
    throw ProtocolError(fmt::format("audio part index={} is out of order: next_index={} video_end={}",
                                    part.index, output.received_end, get_video_end()));
  }
  Entry& entry = entries_[part.index - first_index_];
  Bytes& prefix = entry.frame_prefixes[part.output_index];
  prefix = encode_frame_prefix(part.index, part.body.bytes, entry.video.size());
  byte_count_ += prefix.size();
  output.prefix_size += prefix.size();
  ++output.received_end;
  return true;
}

bool BundleCache::release_bundles(size_t output_index, Instant now) {
  Output& output = outputs_[output_index];
  TRACKSPLIT_CHECK(first_index_ <= output.released_end && output.received_end <= get_video_end());
  const BundleIndex previous_end = output.released_end;
  for (; output.released_end < output.received_end; ++output.released_end) {
    Entry& entry = entries_[output.released_end - first_index_];
    if (schedule_.get_release_time(output.released_end, output_index) > now) break;
    entry.last_release_time = now;
    if (entry.is_join_point) output.join_point = std::max(output.join_point, output.released_end);
  }
  return output.released_end != previous_end;
}

std::optional<Instant> BundleCache::get_next_release_time() const {
  std::optional<Instant> result;
  for (size_t index = 0; index < outputs_.size(); ++index) {
    const Output& output = outputs_[index];
    if (output.released_end == output.received_end) continue;
    result =
        std::min(result.value_or(Instant::max()), schedule_.get_release_time(output.released_end, index));
  }
  return result;
}

void BundleCache::evict_bundles(Instant now, Duration duration) {
  const BundleIndex released_end = std::ranges::min(outputs_, {}, &Output::released_end).released_end;
  const BundleIndex join_point = std::ranges::min(outputs_, {}, &Output::join_point).join_point;
  for (; released_end_ < released_end; ++released_end_)
    released_byte_count_ += get_entry(released_end_).get_size();
  for (; first_index_ < released_end; ++first_index_, entries_.pop_front()) {
    const Entry& entry = entries_.front();
    const bool is_expired = first_index_ < join_point && entry.last_release_time + duration <= now;
    if (!is_expired && released_byte_count_ <= max_byte_count &&
        released_end - first_index_ <= max_entry_count)
      return;
    schedule_.drop_bundles_before(first_index_ + 1);
    byte_count_ -= entry.get_size();
    released_byte_count_ -= entry.get_size();
    for (RenditionIndex index = 0; index < max_rendition_count && !entry.has_replay; ++index)
      video_sizes_[index] -= entry.get_video(index).size();
    video_duration_ -= entry.frame_duration;
    for (size_t index = 0; index < outputs_.size(); ++index) {
      outputs_[index].prefix_size -= entry.frame_prefixes[index].size();
      add_timestamps(outputs_[index].evicted_timestamps, entry, index);
    }
  }
  TRACKSPLIT_CHECK(!entries_.empty() || byte_count_ == 0);
}

SharedFramesPointer BundleCache::collect_frames(size_t output_index, BundleRange range,
                                                RenditionIndex rendition) const {
  auto frames = std::make_shared<SharedFrames>();
  frames->slices.reserve(2 * (range.end - range.first));
  for (BundleIndex index = range.first; index < range.end; ++index) {
    const Entry& entry = get_entry(index);
    const Bytes& video = entry.get_video(rendition);
    append_notices(*frames, ViewerProtocol::native, index);
    frames->append(&video == &entry.video
                       ? entry.frame_prefixes[output_index]
                       : encode_frame_prefix(index, entry.get_audio(output_index), video.size()));
    frames->append(video);
  }
  return frames;
}

Bundle BundleCache::edit_bundle(size_t output_index, BundleIndex index, RenditionIndex rendition,
                                const BundleEdit& edit) const {
  Bundle bundle{.index = index, .audio = decode<BundleAudio>(get_entry(index).get_audio(output_index))};
  auto& [packets, captions] = bundle.audio;
  packets.erase(packets.begin(), packets.begin() + static_cast<ptrdiff_t>(edit.removed_packet_count));
  captions.erase(captions.begin(), captions.begin() + static_cast<ptrdiff_t>(edit.removed_caption_count));
  if (edit.video == BundleEdit::Video::removed || edit.video == BundleEdit::Video::lost) return bundle;
  const std::optional<BundleIndex> keyframe =
      edit.video == BundleEdit::Video::with_references
          ? find_keyframe(rendition == all_renditions ? best_rendition : rendition, {first_index_, index + 1})
          : index;
  const auto add_frames = [&](const Entry& entry, bool is_reference) {
    if (is_reference && entry.has_held_picture) return;
    for (OutputUnit& frame : decode<BundleVideo>(entry.get_video(rendition)).frames) {
      if (is_reference) frame.unit.flags |= unit_flags::decode_only;
      bundle.video.frames.push_back(std::move(frame));
    }
  };
  if (!keyframe && references_) add_frames(*references_, true);
  for (BundleIndex next = keyframe.value_or(references_ ? first_index_ : index); next <= index; ++next)
    add_frames(get_entry(next), next < index);
  return bundle;
}

void BundleCache::append_notices(SharedFrames& frames, ViewerProtocol protocol, BundleIndex index,
                                 const BundleEdit& edit) const {
  const Entry& entry = get_entry(index);
  UnitsLost loss{entry.losses};
  if (edit.video == BundleEdit::Video::lost)
    loss.ranges.push_back(
        {Source::video, *entry.frame_timestamp, *entry.frame_timestamp + entry.frame_duration});
  if (!loss.ranges.empty()) frames.append(encode_for_viewer(protocol, loss));
  entry.metadata.append_messages(frames, protocol, edit.removed_cue_count);
}

EncodedVideoPart BundleCache::make_video_part(BundleIndex index, TimelineAnnouncer& timeline) const {
  const Entry& entry = get_entry(index);
  return {.index = index,
          .is_join_point = entry.is_join_point,
          .losses = entry.losses,
          .cues = entry.metadata.cues,
          .timeline = timeline.take_update(*entry.metadata.timeline),
          .body = {entry.get_video(all_renditions)}};
}

void BundleCache::add_timestamps(TrackTimestamps& timestamps, const Entry& entry, size_t output_index) {
  timestamps.add_units(decode<BundleAudio>(entry.get_audio(output_index)), {});
  timestamps.frame = std::max(timestamps.frame, entry.frame_timestamp);
}

TrackTimestamps BundleCache::find_last_timestamps(size_t output_index, BundleIndex end) const {
  TrackTimestamps result = outputs_[output_index].evicted_timestamps;
  for (BundleIndex index = first_index_; index < end; ++index)
    add_timestamps(result, get_entry(index), output_index);
  return result;
}

bool BundleCache::has_keyframe(BundleIndex index) const {
  return references_ || find_keyframe(best_rendition, {first_index_, index + 1});
}

bool BundleCache::has_references(BundleIndex index) const {
  if (references_) return true;
  for (BundleIndex end = index + 1; end > first_index_; --end) {
    if (const Entry& entry = get_entry(end - 1); entry.is_join_point || entry.keyframes[best_rendition])
      return true;
  }
  return false;
}

std::optional<BundleIndex> BundleCache::find_keyframe(RenditionIndex rendition, BundleRange range) const {
  for (BundleIndex end = range.end; end > range.first; --end) {
    if (rendition == audio_only_rendition || get_entry(end - 1).keyframes[rendition]) return end - 1;
  }
  return std::nullopt;
}

double BundleCache::get_byte_rate(size_t output_index, RenditionIndex rendition) const {
  if (video_duration_ == 0us) return 0;
  const size_t video_size = rendition == audio_only_rendition
                                ? entries_.size() * entries_.front().get_video(rendition).size()
                                : video_sizes_.at(rendition);
  return static_cast<double>(outputs_[output_index].prefix_size + video_size) / to_seconds(video_duration_);
}

bool BundleCache::is_untranslated(size_t output_index) const {
  for (BundleIndex end = get_received_end(output_index); end > first_index_; --end) {
    const auto audio = decode<BundleAudio>(get_entry(end - 1).get_audio(output_index));
    if (!audio.packets.empty()) return audio.packets.back().unit.has_flag(unit_flags::untranslated);
  }
  return false;
}

BundleIndex BundleCache::get_complete_end() const {
  return std::ranges::min(outputs_, {}, &Output::received_end).received_end;
}

std::optional<BundleIndex> BundleCache::find_join_point(size_t output_index) const {
  if (is_awaiting_backlog()) return std::nullopt;
  const BundleIndex join_point = outputs_[output_index].join_point;
  return join_point != no_join_point && join_point >= first_index_ ? std::optional(join_point) : std::nullopt;
}

}  // namespace tracksplit
