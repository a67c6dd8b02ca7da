#pragma once

// For the modules that an edge loads on demand. They link none of the program's libraries.

#include <array>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

extern "C" {
#include <libavutil/error.h>
}

namespace tracksplit {

inline void check_result(int result, const char* operation) {
  if (result >= 0) return;
  std::array<char, AV_ERROR_MAX_STRING_SIZE> reason{};
  av_strerror(result, reason.data(), reason.size());
  throw std::runtime_error(std::string(operation) + " failed: " + reason.data());
}

template <class Object, void (*Free)(Object**)>
struct OwnerDeleter {
  void operator()(Object* object) const { Free(&object); }
};

template <class Object, void (*Free)(Object**)>
using Owner = std::unique_ptr<Object, OwnerDeleter<Object, Free>>;

}  // namespace tracksplit
