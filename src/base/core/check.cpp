#include "base/core/check.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace tracksplit {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  spdlog::critical("invariant violated: {} at {}:{}", condition, file, line);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace tracksplit
