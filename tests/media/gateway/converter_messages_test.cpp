#include "media/gateway/converter_messages.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(ConverterMessagesTest, ConverterReadsTheRequestsOfEarlierReleases) {
  // Audio, no frame, and a VideoConversion of zeros.
  const std::string prefix = '\1' + std::string(25, '\0');
  // Version 0.3.0 inserted audio_splice_time before is_last.
  for (const std::string& splice_time : {std::string(), std::string(1, '\0')}) {
    for (const bool is_last : {false, true}) {
      const ConversionRequest request =
          decode_conversion_request(Bytes::copy_from(prefix + splice_time + (is_last ? '\1' : '\0')));
      EXPECT_EQ(request.source, Source::audio);
      EXPECT_EQ(request.is_last, is_last);
    }
  }
}

}  // namespace
}  // namespace tracksplit
