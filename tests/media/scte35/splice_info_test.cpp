#include "media/scte35/splice_info.h"

#include <gtest/gtest.h>

#include "media/scte35/splice_samples.h"

namespace tracksplit {
namespace {

using namespace splice_samples;
using Command = SpliceInfo::Command;

TEST(SpliceInfo, ReadsAnInsertWithItsAdjustedTime) {
  const SpliceInfo start = parse_splice_info(encode_insert(true, (uint64_t{1} << 33U) - 10, 100)).value();
  EXPECT_EQ(start.command, Command::out_of_network);
  EXPECT_EQ(start.event_id, 9);
  EXPECT_EQ(start.pts, 90);
  EXPECT_EQ(start.break_duration, 30s);
  const SpliceInfo end = parse_splice_info(encode_insert(false, 7)).value();
  EXPECT_EQ(end.command, Command::into_network);
  EXPECT_EQ(end.break_duration, std::nullopt);
}

TEST(SpliceInfo, ReadsATimeSignalAndAKeepalive) {
  EXPECT_EQ(parse_splice_info(encode_section(6, std::string("\xfe\0\0\1\0", 5))).value().pts, 256);
  EXPECT_EQ(parse_splice_info(encode_section(0, "")).value().command, Command::keepalive);
}

TEST(SpliceInfo, RefusesADamagedSectionAndSurvivesAnyWithAValidCrc) {
  const std::string section = encode_insert(true, 7);
  for (size_t index = 0; index < section.size(); ++index) {
    EXPECT_FALSE(parse_splice_info(section.substr(0, index)));
    for (int value = 0; value <= UINT8_MAX; ++value) {
      std::string damaged = section;
      damaged[index] = static_cast<char>(value);
      ASSERT_EQ(parse_splice_info(damaged).has_value(), damaged == section);
      if (index < PSI_HEADER_SIZE) continue;
      psi_set_crc(reinterpret_cast<uint8_t*>(damaged.data()));
      const std::optional<SpliceInfo> info = parse_splice_info(damaged);
      ASSERT_LT(info.value_or(SpliceInfo{}).pts, uint64_t{1} << 33U);
    }
  }
}

}  // namespace
}  // namespace tracksplit
