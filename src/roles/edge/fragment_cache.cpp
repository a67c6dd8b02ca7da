#include "roles/edge/fragment_cache.h"

#include "base/http/web_socket.h"
#include "media/cmaf/frame_fragments.h"
#include "media/h264/renditions.h"

namespace tracksplit {
namespace {

Bytes encode_header(const std::optional<TrackHeader>& header) {
  return header ? web_socket::encode_message(*header) : Bytes();
}

/// A media element needs video to play audio, so every fourth bundle of audio alone has a black frame. It
/// outlasts four bundles of any length.
constexpr BundleIndex black_frame_interval = 4;
constexpr Duration black_frame_duration = 400ms;

std::vector<CompactUnit> make_black_frames(const Bundle& bundle) {
  const std::optional<MediaSpan> span = get_media_span(bundle);
  if (!span) return {};
  const MediaSample sample{.data = get_black_frame(bundle.index / black_frame_interval),
                           .decode_time = span->start - reorder_delay,
                           .presentation_time = span->start,
                           .duration = black_frame_duration};
  return {{unit_flags::keyframe, SourceTime(span->start - to_media_time({})), write_video_fragment(sample)}};
}

std::vector<CompactUnit> compact_units(const std::vector<OutputUnit>& units) {
  std::vector<CompactUnit> result;
  result.reserve(units.size());
  for (const OutputUnit& each : units)
    result.push_back({each.unit.flags, each.unit.timestamp, each.unit.payload});
  return result;
}

Bytes encode_compact_audio(BundleAudio audio) {
  std::erase_if(audio.captions, [](const OutputUnit& caption) { return caption.unit.payload.empty(); });
  ByteQueue output;
  encode(output, compact_units(audio.packets));
  encode(output, compact_units(audio.captions));
  return output.take_all();
}

}  // namespace

const Bytes& FragmentCache::get_default_audio_header() {
  static const Bytes header = encode_header(make_audio_header({}));
  return header;
}

SharedFramesPointer FragmentCache::collect_frames(size_t output_index, BundleRange range,
                                                  AnnouncedFormat& announced_format) {
  add_entries(output_index, range.end);
  auto frames = std::make_shared<SharedFrames>();
  for (BundleIndex index = range.first; index < range.end; ++index) {
    Entry& entry = entries_[index - first_index_];
    if (entry.video.empty()) convert_video(read_bundle(index, output_index), false, entry);
    if (entry.outputs[output_index].prefix.empty()) convert_audio(index, output_index, entry);
    bundles_.append_notices(*frames, ViewerProtocol::browser, index);
    append_messages(*frames, entry, output_index, announced_format);
  }
  return frames;
}

SharedFramesPointer FragmentCache::collect_first_frames(size_t output_index, BundleIndex index,
                                                        AnnouncedFormat& announced_format) {
  add_entries(output_index, index + 1);
  std::unique_ptr<Entry>& entry = entries_[index - first_index_].first;
  if (entry == nullptr) {
    entry = std::make_unique<Entry>();
    entry->outputs.resize(entries_.back().outputs.size());
    convert_video(read_edited_bundle(index, output_index, {BundleEdit::Video::with_references}), true,
                  *entry);
  }
  if (entry->outputs[output_index].prefix.empty()) convert_audio(index, output_index, *entry);
  auto frames = std::make_shared<SharedFrames>();
  bundles_.append_notices(*frames, ViewerProtocol::browser, index);
  append_messages(*frames, *entry, output_index, announced_format);
  return frames;
}

SharedFramesPointer FragmentCache::convert_edited_bundle(size_t output_index, BundleIndex index,
                                                         const BundleEdit& edit) {
  Entry entry;
  entry.outputs.resize(output_index + 1);
  convert_video(read_edited_bundle(index, output_index, edit), true, entry);
  convert_audio(index, output_index, entry, edit);
  auto frames = std::make_shared<SharedFrames>();
  AnnouncedFormat unknown_format;
  bundles_.append_notices(*frames, ViewerProtocol::browser, index, edit);
  append_messages(*frames, entry, output_index, unknown_format);
  return frames;
}

void FragmentCache::append_messages(SharedFrames& frames, const Entry& entry, size_t output_index,
                                    AnnouncedFormat& announced_format) {
  const Output& output = entry.outputs[output_index];
  for (const Bytes* message : {&entry.filler_header, &entry.filler, &entry.video_header}) {
    if (!message->empty()) frames.append(*message);
  }
  if (output.format && std::exchange(announced_format, output.format) != output.format)
    frames.append(get_audio_header(output_index, *output.format));
  frames.append(output.prefix);
  frames.append(entry.video);
}

Bundle FragmentCache::read_bundle(BundleIndex index, size_t output_index) const {
  const BundleCache::Entry& source = bundles_.get_entry(index);
  // Black frames take their times from the video, whose bundles are the same in all outputs.
  const RenditionIndex rendition = rendition_ == audio_only_rendition ? best_rendition : rendition_;
  Bundle bundle{.index = index, .video = decode<BundleVideo>(source.get_video(rendition))};
  if (bundle.video.frames.empty()) bundle.audio = decode<BundleAudio>(source.get_audio(output_index));
  return bundle;
}

Bundle FragmentCache::read_edited_bundle(BundleIndex index, size_t output_index,
                                         const BundleEdit& edit) const {
  return rendition_ == audio_only_rendition ? read_bundle(index, output_index)
                                            : bundles_.edit_bundle(output_index, index, rendition_, edit);
}

void FragmentCache::evict_bundles() {
  for (; first_index_ < bundles_.get_first_index() && !entries_.empty(); ++first_index_) entries_.pop_front();
  if (first_index_ == bundles_.get_first_index()) return;
  // Bundles were evicted before any browser read them, so pause_filler_'s picture history has a gap.
  first_index_ = bundles_.get_first_index();
  pause_filler_ = {};
}

void FragmentCache::add_entries(size_t output_index, BundleIndex end) {
  evict_bundles();
  while (first_index_ + entries_.size() < end) add_entry(output_index);
}

void FragmentCache::add_entry(size_t output_index) {
  const BundleIndex index = first_index_ + entries_.size();
  const BundleCache::Entry& source = bundles_.get_entry(index);
  Entry& entry = entries_.emplace_back();
  entry.outputs.resize(source.frame_prefixes.size());
  if (format_ != MediaFormat::h264_aac || rendition_ == audio_only_rendition) return;
  if (source.has_held_picture) {
    const auto picture = decode<BundleVideo>(source.get_video(all_renditions));
    const VideoRenditions renditions = split_renditions(picture, h264::split_frame);
    pause_filler_.add_held_picture(
        renditions.empty() ? picture : renditions[std::min<size_t>(rendition_, renditions.size() - 1)]);
  }
  const PauseFiller::Filler filler =
      pause_filler_.add_bundle(read_bundle(index, output_index), source.is_join_point);
  if (filler.fragment.empty()) return;
  entry.filler_header = encode_header(filler.header);
  entry.filler = web_socket::encode_message(VideoFiller{filler.fragment});
}

void FragmentCache::convert_video(Bundle bundle, bool is_first, Entry& entry) const {
  const bool is_media = format_ == MediaFormat::h264_aac;
  if (rendition_ == audio_only_rendition) {
    const bool has_black_frame = is_media && (is_first || bundle.index % black_frame_interval == 0);
    if (is_media && is_first) entry.video_header = encode_header(get_black_video_header());
    entry.video = encode_to_bytes(has_black_frame ? make_black_frames(bundle) : std::vector<CompactUnit>());
  } else if (!is_media && rendition_ == best_rendition && !is_first) {
    entry.video = bundles_.get_entry(bundle.index).video;
  } else {
    if (is_media) entry.video_header = encode_header(convert_to_fragments(bundle.video));
    entry.video = rendition_ == best_rendition ? encode_to_bytes(bundle.video)
                                               : encode_to_bytes(compact_units(bundle.video.frames));
  }
}

void FragmentCache::convert_audio(BundleIndex index, size_t output_index, Entry& entry,
                                  const BundleEdit& edit) const {
  Output& output = entry.outputs[output_index];
  BundleAudio audio = bundles_.edit_bundle(output_index, index, audio_only_rendition, edit).audio;
  const bool is_compact = rendition_ != best_rendition;
  if (format_ == MediaFormat::h264_aac) {
    output.format = convert_to_fragments(audio);
    if (is_compact) {
      for (OutputUnit& packet : audio.packets) packet.unit.payload = get_sample_data(packet.unit.payload);
    }
  }
  const Bytes encoded_audio = is_compact ? encode_compact_audio(std::move(audio)) : encode_to_bytes(audio);
  const size_t body_size = sizeof index + encoded_audio.size() + entry.video.size();
  ByteQueue prefix;
  web_socket::write_header(prefix, web_socket::Opcode::binary, frame_header_size + body_size);
  encode(prefix, FrameHeader{.body_size = static_cast<uint32_t>(body_size),
                             .type = is_compact ? CompactBundle::type : Bundle::type});
  encode(prefix, index);
  prefix.append(encoded_audio);
  output.prefix = prefix.take_all();
}

const Bytes& FragmentCache::get_audio_header(size_t output_index, const AacFormat& format) {
  auto& [cached_format, header] = audio_headers_[output_index];
  if (std::exchange(cached_format, format) != format) header = encode_header(make_audio_header(format));
  return header;
}

}  // namespace tracksplit
