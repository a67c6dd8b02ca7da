#pragma once

#include "cli/node_runner.h"

namespace tracksplit {

/// Throws if a listener is beyond loopback and `flags` have neither credentials nor --insecure.
void require_secure_listeners(const NodeFlags& flags);

/// Returns the options of `role` in `config`, with the TLS contexts that `flags` and `config` call for.
EventLoopOptions make_loop_options(const NodeFlags& flags, const Config& config, Role role);

/// Returns the check of the tokens that `role` requires, or null if it requires none.
TokenCheck make_token_check(const NodeFlags& flags, const Config& config, Role role);

}  // namespace tracksplit
