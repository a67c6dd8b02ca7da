#include "base/process/steal_meter.h"

#include <algorithm>
#include <fstream>
#include <utility>

namespace tracksplit {

float StealMeter::measure_share() {
  std::ifstream file(path_);
  std::string name;
  uint64_t user = 0;
  uint64_t nice = 0;
  uint64_t system = 0;
  uint64_t idle = 0;
  uint64_t io_wait = 0;
  uint64_t interrupt = 0;
  uint64_t soft_interrupt = 0;
  uint64_t steal = 0;
  // The file cannot be opened while the process is at its limit of descriptors.
  if (!(file >> name >> user >> nice >> system >> idle >> io_wait >> interrupt >> soft_interrupt >> steal))
    return 0;
  const auto take_increase = [](uint64_t& previous, uint64_t current) {
    return static_cast<float>(current - std::min(std::exchange(previous, current), current));
  };
  const float stolen = take_increase(stolen_tick_count_, steal);
  const float running = take_increase(running_tick_count_, user + nice + system + interrupt + soft_interrupt);
  return stolen / std::max(stolen + running, 1.0F);
}

}  // namespace tracksplit
