#pragma once

namespace tracksplit {

/// Asks the kernel to run the calling thread sooner after each wake-up, for shorter times. Its share of the
/// CPU stays the same, so this needs no privilege. It has no effect before Linux 6.12. See
/// journal/contention.md.
void request_short_time_slices();

}  // namespace tracksplit
