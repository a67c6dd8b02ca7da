#include "media/thumbnail/jpeg_renderer.h"

#include "base/core/module.h"

namespace tracksplit {

const JpegRenderer& load_jpeg_renderer() {
  static void* const entry_point =
      load_module_symbol("libtracksplit_jpeg.so", "tracksplit_get_jpeg_renderer");
  return *reinterpret_cast<decltype(&tracksplit_get_jpeg_renderer)>(entry_point)();
}

}  // namespace tracksplit
