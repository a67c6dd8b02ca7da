#include "roles/edge/overlap_filter.h"

#include "protocol/stored/directory_entries.h"

namespace tracksplit {
namespace {

/// Bounds the decoding when all viewers of a channel move at once.
constexpr BundleIndex max_search_distance = 8;

void update_timestamp(std::optional<SourceTime>& timestamp, const std::vector<OutputUnit>& units) {
  if (!units.empty()) timestamp = std::max(timestamp, std::optional(units.back().unit.timestamp));
}

bool has_shown_unit_until(const std::vector<OutputUnit>& units, std::optional<SourceTime> timestamp) {
  return std::ranges::any_of(units, [&](const OutputUnit& output) {
    return !output.unit.has_flag(unit_flags::decode_only) && output.unit.timestamp <= timestamp;
  });
}

BundleAudio decode_audio(const BundleCache& cache, size_t output_index, BundleIndex index) {
  return decode<BundleAudio>(cache.get_entry(index).get_audio(output_index));
}

}  // namespace

void OverlapFilter::record_position(const BundleCache& cache, size_t output_index, BundleIndex end) {
  end = std::min(end, cache.get_received_end(output_index));
  for (BundleIndex index = std::max(cache.get_first_index(), end - std::min(end, max_search_distance));
       index < end; ++index) {
    const BundleAudio audio = decode_audio(cache, output_index, index);
    update_timestamp(last_frame_timestamp_, decode<BundleVideo>(cache.get_entry(index).video).frames);
    update_timestamp(last_packet_timestamp_, audio.packets);
    update_timestamp(last_caption_timestamp_, audio.captions);
  }
}

bool OverlapFilter::repeats_time(const BundleCache& cache, size_t output_index, BundleIndex index) const {
  return has_shown_unit_until(decode<BundleVideo>(cache.get_entry(index).video).frames,
                              last_frame_timestamp_) ||
         has_shown_unit_until(decode_audio(cache, output_index, index).packets, last_packet_timestamp_);
}

bool OverlapFilter::skip_bundles(const BundleCache& cache, size_t output_index, BundleIndex& next_bundle) {
  const std::optional<SourceTime> last_timestamp = std::max(last_frame_timestamp_, last_packet_timestamp_);
  if (!last_timestamp) return true;
  const BundleIndex end = cache.get_received_end(output_index);
  if (next_bundle == 0) {
    has_overlap_ = false;
    for (BundleIndex index = 0; index < std::min(end, max_search_distance); ++index)
      has_overlap_ |= repeats_time(cache, output_index, index);
    if (!has_overlap_) return end > 0;
  }
  for (; next_bundle < end; ++next_bundle) {
    // A caption can follow its audio in a later bundle, so an earlier one may still be outstanding.
    const std::vector<OutputUnit> captions = decode_audio(cache, output_index, next_bundle).captions;
    const bool repeats_caption = has_shown_unit_until(captions, last_caption_timestamp_);
    if (!captions.empty() && captions.back().unit.timestamp > last_caption_timestamp_)
      last_caption_timestamp_.reset();
    if (repeats_caption || !cache.get_entry(next_bundle).is_join_point) continue;
    const std::optional<Unit> unit = cache.find_main_unit(output_index, next_bundle);
    if (unit && unit->timestamp - max_skew > last_timestamp &&
        unit->timestamp - max_output_delay > last_caption_timestamp_)
      return true;
  }
  return false;
}

}  // namespace tracksplit
