#include "base/core/module.h"

#include <dlfcn.h>

#include <filesystem>

namespace tracksplit {

void* load_module_symbol(const std::string& file_name, const char* symbol) {
  const auto program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  auto path = program_directory / file_name;
  if (!exists(path))
    path = program_directory.parent_path() / TRACKSPLIT_LIBRARY_DIRECTORY / "tracksplit" / file_name;
  void* module = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* address = module == nullptr ? nullptr : dlsym(module, symbol);
  if (address == nullptr) throw std::runtime_error("cannot load " + file_name + ": " + dlerror());
  return address;
}

}  // namespace tracksplit
