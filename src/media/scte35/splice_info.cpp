#include "media/scte35/splice_info.h"

#include <bitstream/scte/35.h>

#include <algorithm>
#include <array>

namespace tracksplit {
namespace {

using Command = SpliceInfo::Command;

/// biTStream's validators may read two length fields' worth beyond a damaged section.
constexpr size_t section_buffer_size = UINT16_MAX + 3 * (PSI_PRIVATE_MAX_SIZE + PSI_HEADER_SIZE);
constexpr uint64_t pts_mask = (uint64_t{1} << 33U) - 1;

std::optional<uint64_t> read_splice_time(const uint8_t* section, const uint8_t* splice_time) {
  if (!scte35_splice_time_has_time_specified(splice_time)) return std::nullopt;
  return (scte35_splice_time_get_pts_time(splice_time) + scte35_get_pts_adjustment(section)) & pts_mask;
}

SpliceInfo read_insert(const uint8_t* section) {
  SpliceInfo info{.event_id = scte35_insert_get_event_id(section)};
  if (scte35_insert_has_cancel(section) || !scte35_insert_has_program_splice(section)) return info;
  info.command = scte35_insert_has_out_of_network(section) ? Command::out_of_network : Command::into_network;
  if (!scte35_insert_has_splice_immediate(section))
    info.pts = read_splice_time(section, scte35_insert_get_splice_time(section));
  if (scte35_insert_has_duration(section)) {
    const std::chrono::duration<int64_t, std::ratio<1, 90'000>> ticks(
        scte35_break_duration_get_duration(scte35_insert_get_break_duration(section)));
    info.break_duration = std::chrono::floor<Duration>(ticks);
  }
  return info;
}

}  // namespace

std::optional<SpliceInfo> parse_splice_info(std::string_view section) {
  if (section.size() < SCTE35_HEADER_SIZE || section.size() > PSI_PRIVATE_MAX_SIZE + PSI_HEADER_SIZE)
    return std::nullopt;
  std::array<uint8_t, section_buffer_size> buffer{};
  std::ranges::copy(section, buffer.begin());
  const uint8_t* data = buffer.data();
  if (PSI_HEADER_SIZE + size_t{psi_get_length(data)} != section.size() || !scte35_validate(data))
    return std::nullopt;
  if (scte35_is_encrypted(data)) return SpliceInfo{};
  switch (scte35_get_command_type(data)) {
    case SCTE35_NULL_COMMAND:
    case SCTE35_BANDWIDTH_RESERVATION_COMMAND:
      return SpliceInfo{Command::keepalive};
    case SCTE35_INSERT_COMMAND:
      return read_insert(data);
    case SCTE35_TIME_SIGNAL_COMMAND:
      return SpliceInfo{.pts = read_splice_time(data, scte35_time_signal_get_splice_time(data))};
    default:
      return SpliceInfo{};
  }
}

}  // namespace tracksplit
