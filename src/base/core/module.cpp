#include "base/core/module.h"

#include <dlfcn.h>

#include "base/core/program_paths.h"

namespace tracksplit {

void* load_module_symbol(const std::string& file_name, const char* symbol) {
  void* module = dlopen(get_library_path(file_name).c_str(), RTLD_NOW | RTLD_LOCAL);
  void* address = module == nullptr ? nullptr : dlsym(module, symbol);
  if (address == nullptr) throw std::runtime_error("cannot load " + file_name + ": " + dlerror());
  return address;
}

}  // namespace tracksplit
