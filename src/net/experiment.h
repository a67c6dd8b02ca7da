#pragma once

#include <cstdlib>

namespace tracksplit {

/// Reads a switch of the experiments in journal/edge-send-path.md from the environment.
inline int read_experiment_setting(const char* name, int default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : default_value;
}

}  // namespace tracksplit
