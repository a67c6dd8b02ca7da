#pragma once

#include "bench/measurements.h"
#include "bench/source_checker.h"
#include "protocol/client/rendition_messages.h"

namespace tracksplit::bench {

/// Checks an adaptive viewer, whose bundles no other viewer need share, against the source instead. Every
/// frame must have the content of the announced rendition.
class RenditionChecker {
 public:
  /// `stream` checks the same bundles, each after this object.
  RenditionChecker(const ChannelModel& channel, size_t language_index, const std::string& subject,
                   StreamChecker& stream, Measurements& measurements)
      : source_(channel, language_index, subject, measurements.violations),
        stream_(stream),
        counts_(measurements.adaptation) {}

  void check_bundle(const Bundle& bundle, RenditionIndex rendition) {
    if (std::exchange(rendition_, rendition).value_or(rendition) != rendition) {
      ++counts_.change_count;
      stream_.reset_decoder();
    }
    ++counts_.bundle_counts[std::min(rendition, max_rendition_count)];
    stream_.is_splicing() ? source_.check_units(bundle, rendition) : source_.check_bundle(bundle, rendition);
  }

  void handle_skip(const BundlesSkipped& skipped) {
    counts_.skipped_bundle_count += skipped.end_bundle - skipped.first_bundle;
    stream_.skip_bundles(skipped.end_bundle - skipped.first_bundle);
  }

 private:
  SourceChecker source_;
  StreamChecker& stream_;
  AdaptationCounts& counts_;
  std::optional<RenditionIndex> rendition_;
};

}  // namespace tracksplit::bench
