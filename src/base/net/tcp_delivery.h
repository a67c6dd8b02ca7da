#pragma once

#include <optional>

#include "base/net/delivery_status.h"

namespace tracksplit {

/// Returns nothing unless `socket` is a TCP socket.
std::optional<DeliveryStatus> read_delivery_status(int socket);

}  // namespace tracksplit
