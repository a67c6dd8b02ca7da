#pragma once

#include <string>

namespace tracksplit {

/// Loads a shared library from beside the program, as in a build tree, or from the installed library
/// directory, and returns the address of `symbol`. The library is never unloaded. Throws std::runtime_error.
void* load_module_symbol(const std::string& file_name, const char* symbol);

}  // namespace tracksplit
