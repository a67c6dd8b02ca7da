#pragma once

#include <cstdint>

namespace tracksplit {

/// Returns a well-mixed function of both arguments (the SplitMix64 finalizer), equal in every process.
constexpr uint64_t combine_keys(uint64_t key, uint64_t value) {
  key += (value + 1) * 0x9e3779b97f4a7c15;
  key = (key ^ (key >> 30)) * 0xbf58476d1ce4e5b9;
  key = (key ^ (key >> 27)) * 0x94d049bb133111eb;
  return key ^ (key >> 31);
}

}  // namespace tracksplit
