#include "faults/shim/shim.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace tracksplit::shim {

ShimControl* control = nullptr;

[[gnu::constructor]] static void initialize_shim() {
  const char* path = std::getenv(shim_control_variable);
  if (path == nullptr) return;
  const int descriptor = open(path, O_RDWR | O_CLOEXEC);
  void* memory = mmap(nullptr, sizeof(ShimControl), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) {
    std::perror("tracksplit fault injection: cannot map the control file");
    std::abort();
  }
  close(descriptor);
  unsetenv(shim_control_variable);
  unsetenv("LD_PRELOAD");
  pthread_atfork(nullptr, nullptr, [] { control = nullptr; });
  control = static_cast<ShimControl*>(memory);
}

}  // namespace tracksplit::shim
