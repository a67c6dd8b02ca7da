#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string>

#include "base/net/socket.h"

namespace tracksplit {

/// Returns a path by which other processes of this user can open `file` while it is open here.
inline std::string get_shared_path(const UniqueDescriptor& file) {
  return "/proc/" + std::to_string(getpid()) + "/fd/" + std::to_string(file.get());
}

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

  std::string get_path() const { return get_shared_path(file_); }
  Value* operator->() const { return value_; }

 private:
  UniqueDescriptor file_;
  Value* value_ = nullptr;
};

}  // namespace tracksplit
