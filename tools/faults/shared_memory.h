#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string>

#include "net/socket.h"

namespace tracksplit {

/// A zero-filled `Value` in an anonymous file that other processes of this user can map by its path.
template <class Value>
class SharedMemory {
 public:
  SharedMemory() : file_(check_system_call(memfd_create("tracksplit-faults", MFD_CLOEXEC), "memfd_create")) {
    check_system_call(ftruncate(file_.get(), sizeof(Value)), "ftruncate");
    void* memory = mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
    value_ = static_cast<Value*>(memory);
  }
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory() { munmap(value_, sizeof(Value)); }

  std::string get_path() const {
    return "/proc/" + std::to_string(getpid()) + "/fd/" + std::to_string(file_.get());
  }
  Value* operator->() const { return value_; }

 private:
  UniqueDescriptor file_;
  Value* value_ = nullptr;
};

}  // namespace tracksplit
