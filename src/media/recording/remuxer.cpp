#include "media/recording/remuxer.h"

#include "base/core/module.h"

namespace tracksplit {

const Remuxer& load_remuxer() {
  static void* const entry_point = load_module_symbol("libtracksplit_remuxer.so", "tracksplit_get_remuxer");
  return *reinterpret_cast<decltype(&tracksplit_get_remuxer)>(entry_point)();
}

}  // namespace tracksplit
