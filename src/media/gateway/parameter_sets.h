#pragma once

#include <map>
#include <string>

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// The latest H.264 or HEVC parameter set of each type and id.
class ParameterSets {
 public:
  explicit ParameterSets(Codec codec) : codec_(codec) {}

  Codec get_codec() const { return codec_; }
  /// Returns false if the set is stored already. Throws MediaError if all sets together are too large.
  bool add_set(ByteSpan nal_unit);
  bool has_all_types() const;
  /// Returns, in Annex B, the sets that `slice` and the later slices of its sequence can refer to.
  std::string select_sets(ByteSpan slice) const;

 private:
  /// The NAL unit type and the id.
  using Key = std::pair<int, int64_t>;

  /// For H.264: the id of the sequence parameter set that `slice` activates, if that is stored.
  std::optional<int64_t> find_active_sequence_id(ByteSpan slice) const;

  Codec codec_;
  std::map<Key, std::string> sets_;
  size_t total_size_ = 0;
};

}  // namespace tracksplit
