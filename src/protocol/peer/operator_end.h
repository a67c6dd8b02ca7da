#pragma once

#include "base/wire/error_message.h"

namespace tracksplit {

/// Ingests recognize this refusal by its message.
inline Error make_operator_end_error() {
  return {.code = ErrorCode::channel_ended, .message = "an operator has ended this broadcast"};
}

}  // namespace tracksplit
