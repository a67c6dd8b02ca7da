#pragma once

#include "media/gateway/converter_process.h"
#include "media/gateway/encoder_addresses.h"
#include "media/gateway/media_gateway.h"
#include "media/gateway/problem_log.h"
#include "media/gateway/session_order.h"

namespace tracksplit {

/// What the connections of one gateway share.
struct GatewayContext {
  EventLoop& loop;
  const MediaGatewayOptions& options;
  ConverterPool converters;
  /// MediaGatewayOptions::update_reservation, answering on `loop`.
  ReservationUpdate update_reservation;
  ProblemLog problems;
  EncoderAddresses addresses;
  SessionOrder session_order;
};

}  // namespace tracksplit
