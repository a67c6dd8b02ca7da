#pragma once

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Names the salvage that continues an output at one of its bundles, the origin. Copies of a log differ in
/// their length, and the last units pair differently without their successors. The bundle indexes therefore
/// encode both the origin and the length, so that each index has one content.
struct LiveSalvageId {
  static constexpr uint64_t origin_modulus = uint64_t{1} << 19U;
  static constexpr uint64_t max_bundle_count = uint64_t{1} << 14U;
  /// Leaves an index for the final bundle.
  static constexpr uint64_t max_unit_count = max_bundle_count - 2;

  /// Only its remainder by origin_modulus is encoded, because it is close to the end of the log.
  BundleIndex origin = 0;
  /// A subscription with zero gets no bundle, and the merger's OutputEnded::live_salvage_start.
  uint64_t unit_count = 0;

  static LiveSalvageId decode_index(BundleIndex index) {
    const uint64_t number = (index - first_live_salvage_bundle) / max_bundle_count;
    return {number / max_bundle_count, number % max_bundle_count};
  }
  /// Returns the bundle of the output that has the same frame as the salvage's bundle `index`.
  static BundleIndex find_output_bundle(BundleIndex index) {
    return decode_index(index).origin + index % max_bundle_count;
  }
  BundleIndex get_first_bundle() const {
    return first_live_salvage_bundle +
           (origin % origin_modulus * max_bundle_count + unit_count) * max_bundle_count;
  }
};

/// Names the last units of a longer log, which the extension of a live salvage omits because a still longer
/// log would pair them otherwise. The indexes follow all others, and fit a double.
struct SalvageTailId {
  static constexpr BundleIndex first_bundle = uint64_t{1} << 52U;
  static constexpr uint64_t field_modulus = LiveSalvageId::max_bundle_count;
  static constexpr uint64_t max_bundle_count = uint64_t{1} << 10U;
  static_assert(field_modulus * field_modulus * field_modulus * max_bundle_count == first_bundle);

  /// Only its remainder by field_modulus is encoded.
  BundleIndex origin = 0;
  /// Of the salvage that was extended.
  uint64_t previous_unit_count = 0;
  /// Of the longer log.
  uint64_t unit_count = 0;

  static SalvageTailId decode_index(BundleIndex index) {
    const uint64_t number = (index - first_bundle) / max_bundle_count;
    return {number / field_modulus / field_modulus, number / field_modulus % field_modulus,
            number % field_modulus};
  }
  BundleIndex get_first_bundle() const {
    const uint64_t number =
        (origin % field_modulus * field_modulus + previous_unit_count) * field_modulus + unit_count;
    return first_bundle + number * max_bundle_count;
  }
};

/// A log that may still continue has another salvage at each outage. Its indexes therefore encode the log's
/// last entry, and lie between those of the final salvage and of the live ones.
struct ProvisionalSalvageId {
  static constexpr BundleIndex first_bundle = first_salvage_bundle + first_salvage_bundle / 4;
  static constexpr uint64_t term_modulus = uint64_t{1} << 6U;
  static constexpr uint64_t index_modulus = uint64_t{1} << 23U;
  static constexpr uint64_t max_bundle_count = uint64_t{1} << 17U;
  static_assert(first_bundle + term_modulus * index_modulus * max_bundle_count == first_live_salvage_bundle);

  uint64_t last_term = 0;
  uint64_t last_index = 0;

  BundleIndex get_first_bundle() const {
    return first_bundle +
           (last_term % term_modulus * index_modulus + last_index % index_modulus) * max_bundle_count;
  }
};

}  // namespace tracksplit
