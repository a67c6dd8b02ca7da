#pragma once

#include <bitstream/mpeg/psi.h>

#include "media/gateway/big_endian.h"

namespace tracksplit::splice_samples {

/// Follows table 5 of SCTE 35.
inline std::string encode_section(uint8_t command_type, const std::string& command,
                                  uint64_t pts_adjustment = 0) {
  std::string section = "\xfc";
  append_big_endian(section, 0x3000 | (17 + command.size()), 2);
  append_big_endian(section, pts_adjustment, 6);
  append_big_endian(section, 0xfff000 | command.size(), 4);
  section += static_cast<char>(command_type) + command + std::string(6, '\0');
  psi_set_crc(reinterpret_cast<uint8_t*>(section.data()));
  return section;
}

/// A splice_insert of event 9. A break that starts lasts 30 s.
inline std::string encode_insert(bool is_out_of_network, uint64_t pts, uint64_t pts_adjustment = 0) {
  constexpr uint64_t specified_time = uint64_t{0xfe} << 32U;
  std::string command;
  append_big_endian(command, 9, 4);
  append_big_endian(command, is_out_of_network ? 0x7fef : 0x7f4f, 2);
  append_big_endian(command, specified_time | pts, 5);
  if (is_out_of_network) append_big_endian(command, specified_time | 2'700'000U, 5);
  return encode_section(5, command + std::string(4, '\0'), pts_adjustment);
}

}  // namespace tracksplit::splice_samples
