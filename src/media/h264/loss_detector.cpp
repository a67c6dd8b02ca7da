#include "media/h264/loss_detector.h"

#include <algorithm>

#include "media/h264/nal_units.h"
#include "media/h264/repeat_frame.h"

namespace tracksplit::h264 {

// Follows the semantics of frame_num in section 7.4.3 of H.264.
bool LossDetector::add_frame(std::span<const uint8_t> frame, bool is_recovery_point) {
  if (is_recovery_point) {
    // With several sets, the layout of a slice header is unknown here.
    const bool has_one_set =
        std::ranges::count(split_annex_b(frame), NalType::sequence_parameter_set, get_type) == 1;
    parameters_ = has_one_set ? parse_sequence_parameters(frame) : std::nullopt;
  }
  if (!parameters_ || parameters_->allows_frame_number_gaps) return false;
  const std::optional<FrameHeader> header = parse_frame_header(*parameters_, frame);
  if (!header) return false;
  const int64_t mask = (int64_t{1} << parameters_->frame_number_bit_count) - 1;
  const int64_t gap = (header->frame_number - next_frame_number_.value_or(header->frame_number)) & mask;
  const bool is_second_field = parameters_->allows_fields && gap == mask;
  // A recovery point may reset the numbers with memory_management_control_operation 5.
  const bool is_restart = header->is_idr || (may_restart_numbers_ && header->frame_number == 1);
  may_restart_numbers_ = is_recovery_point || (may_restart_numbers_ && is_second_field);
  if (!is_second_field || is_restart)
    next_frame_number_ = header->frame_number + (header->is_reference ? 1 : 0);
  return gap != 0 && !is_second_field && !is_restart;
}

}  // namespace tracksplit::h264
