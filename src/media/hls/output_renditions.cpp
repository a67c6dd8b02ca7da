#include "media/hls/output_renditions.h"

#include <algorithm>

#include "media/h264/renditions.h"

namespace tracksplit {

std::vector<NamedRendition> make_output_renditions(const FeedDescription& description, size_t output_index,
                                                   BundleIndex first_index) {
  using Kind = NamedRendition::Kind;
  std::vector<NamedRendition> renditions;
  const auto add_rendition = [&](Kind kind, std::string name, std::string language) {
    renditions.push_back(
        {kind, std::move(name), std::move(language),
         Rendition(kind == Kind::audio ? make_audio_packager(load_cmaf_muxer()) : make_caption_packager(),
                   first_index, description.first_bundle)});
  };
  const std::string& language = description.languages[output_index];
  // Outputs may carry a late caption in different bundles, so shared captions always come from the first.
  const std::vector<std::string>& sharing_outputs =
      description.has_per_language_captions ? description.source_caption_outputs : description.languages;
  const auto shared = std::ranges::find(sharing_outputs, language);
  if (!sharing_outputs.empty() && shared == sharing_outputs.begin())
    add_rendition(Kind::captions, "captions", "");
  if (shared == sharing_outputs.end() && language != original_language)
    add_rendition(Kind::captions, "captions-" + language, language);
  add_rendition(Kind::audio, "audio-" + language, language);
  return renditions;
}

std::vector<Bundle> split_video(const Bundle& bundle, size_t min_count) {
  const auto videos = split_renditions(bundle.video, h264::split_frame);
  std::vector<Bundle> bundles(std::max(min_count, videos.size()), bundle);
  for (size_t index = 0; index < bundles.size() && !videos.empty(); ++index) {
    BundleVideo& video = bundles[index].video = videos[std::min(index, videos.size() - 1)];
    // A keyframe of its own would start a segment that the other renditions do not have.
    if (!bundle.video.is_independent()) video.frames.front().unit.flags &= ~unit_flags::keyframe;
  }
  return bundles;
}

}  // namespace tracksplit
