#include "media/cmaf/cmaf_muxer.h"

#include "base/core/module.h"

namespace tracksplit {

const CmafMuxer& load_cmaf_muxer() {
  static void* const entry_point = load_module_symbol("libtracksplit_cmaf.so", "tracksplit_get_cmaf_muxer");
  return *reinterpret_cast<decltype(&tracksplit_get_cmaf_muxer)>(entry_point)();
}

}  // namespace tracksplit
