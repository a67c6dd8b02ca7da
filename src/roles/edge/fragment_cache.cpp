#include "roles/edge/fragment_cache.h"

#include "base/http/web_socket.h"
#include "media/cmaf/frame_fragments.h"

namespace tracksplit {
namespace {

Bytes encode_header(const std::optional<TrackHeader>& header) {
  return header ? web_socket::encode_message(*header) : Bytes();
}

}  // namespace

const Bytes& FragmentCache::get_default_audio_header() {
  static const Bytes header = encode_header(make_audio_header({}));
  return header;
}

SharedFramesPointer FragmentCache::collect_frames(size_t output_index, BundleRange range,
                                                  AnnouncedFormat& announced_format) {
  evict_bundles();
  while (first_index_ + entries_.size() < range.end) add_entry(output_index);
  auto frames = std::make_shared<SharedFrames>();
  for (BundleIndex index = range.first; index < range.end; ++index) {
    Entry& entry = entries_[index - first_index_];
    const Output& output = entry.outputs[output_index];
    if (entry.video.empty()) convert_video(index, entry);
    if (output.prefix.empty()) convert_audio(index, output_index, entry);
    for (const Bytes* message : {&entry.filler_header, &entry.filler, &entry.video_header}) {
      if (!message->empty()) frames->append(*message);
    }
    if (output.format && std::exchange(announced_format, output.format) != output.format)
      frames->append(get_audio_header(output_index, *output.format));
    frames->append(output.prefix);
    frames->append(entry.video);
  }
  return frames;
}

void FragmentCache::evict_bundles() {
  for (; first_index_ < bundles_.get_first_index() && !entries_.empty(); ++first_index_) entries_.pop_front();
  if (first_index_ == bundles_.get_first_index()) return;
  // Bundles were evicted before any browser read them, so pause_filler_'s picture history has a gap.
  first_index_ = bundles_.get_first_index();
  pause_filler_ = {};
}

void FragmentCache::add_entry(size_t output_index) {
  const BundleIndex index = first_index_ + entries_.size();
  const BundleCache::Entry& source = bundles_.get_entry(index);
  Entry& entry = entries_.emplace_back();
  entry.outputs.resize(source.frame_prefixes.size());
  if (format_ != MediaFormat::h264_aac) return;
  Bundle bundle{.index = index, .video = decode<BundleVideo>(source.video)};
  if (bundle.video.frames.empty()) bundle.audio = decode<BundleAudio>(source.get_audio(output_index));
  const PauseFiller::Filler filler = pause_filler_.add_bundle(bundle, source.is_join_point);
  if (filler.fragment.empty()) return;
  if (filler.is_black) entry.filler_header = web_socket::encode_message(get_black_video_header());
  entry.filler = web_socket::encode_message(VideoFiller{filler.fragment});
}

void FragmentCache::convert_video(BundleIndex index, Entry& entry) const {
  entry.video = bundles_.get_entry(index).video;
  if (format_ != MediaFormat::h264_aac) return;
  auto video = decode<BundleVideo>(entry.video);
  entry.video_header = encode_header(convert_to_fragments(video));
  entry.video = encode_to_bytes(video);
}

void FragmentCache::convert_audio(BundleIndex index, size_t output_index, Entry& entry) const {
  Output& output = entry.outputs[output_index];
  auto audio = decode<BundleAudio>(bundles_.get_entry(index).get_audio(output_index));
  if (format_ == MediaFormat::h264_aac) output.format = convert_to_fragments(audio);
  const size_t body_size = sizeof index + get_encoded_size(audio) + entry.video.size();
  ByteQueue prefix;
  web_socket::write_header(prefix, web_socket::Opcode::binary, frame_header_size + body_size);
  encode(prefix, FrameHeader{.body_size = static_cast<uint32_t>(body_size), .type = Bundle::type});
  encode(prefix, index);
  encode(prefix, audio);
  output.prefix = prefix.take_all();
}

const Bytes& FragmentCache::get_audio_header(size_t output_index, const AacFormat& format) {
  auto& [cached_format, header] = audio_headers_[output_index];
  if (std::exchange(cached_format, format) != format) header = encode_header(make_audio_header(format));
  return header;
}

}  // namespace tracksplit
