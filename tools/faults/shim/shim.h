#pragma once

// A library that is preloaded into a node and replaces libc functions, to inject network and disk faults.

#include <dlfcn.h>

#include <cerrno>

#include "faults/shim_control.h"

/// The definition of the libc function `name` that the shim's own hides.
#define TRACKSPLIT_NEXT(name)                                                                  \
  ([] {                                                                                        \
    static const auto function = reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name)); \
    return function;                                                                           \
  }())

namespace tracksplit::shim {

/// Null before the shim is initialized, and in the node's child processes.
extern ShimControl* control;

inline void count_effect(ShimEffect effect) { ++control->effect_counts[static_cast<size_t>(effect)]; }

/// While one exists on a thread, that thread's libc calls pass through. It also preserves errno.
class PassThroughScope {
 public:
  PassThroughScope() { ++depth; }
  PassThroughScope(const PassThroughScope&) = delete;
  PassThroughScope& operator=(const PassThroughScope&) = delete;
  ~PassThroughScope() {
    --depth;
    errno = saved_errno_;
  }

  static bool is_active() { return control == nullptr || depth != 0; }

 private:
  static inline thread_local int depth = 0;
  int saved_errno_ = errno;
};

enum class Direction : uint8_t { receive, send };

/// Returns true, with errno set to EAGAIN, if a partition holds back the transfer. On a blocking socket it
/// waits for the partition to end instead.
bool is_transfer_stalled(int descriptor, Direction direction, int flags = 0);

}  // namespace tracksplit::shim
