# Makes each further argument, a text file, available to `target` as the string_view embedded::<name> in
# "embedded/<name>.h", where <name> is the file name as an identifier: index.html becomes index_html.
function(embed_files target)
  foreach(path IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH path)
    cmake_path(GET path FILENAME name)
    string(MAKE_C_IDENTIFIER ${name} name)
    file(READ ${path} content)
    file(CONFIGURE OUTPUT embedded/${name}.h @ONLY CONTENT [[
#pragma once
#include <string_view>
namespace tracksplit::embedded {
using namespace std::string_view_literals;
inline constexpr std::string_view @name@ = R"embedded(@content@)embedded"sv;
}
]])
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  endforeach()
  target_include_directories(${target} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

# Embeds the further arguments, and lists them as pairs of file name and content in the array embedded::<table>, in
# "embedded/<table>.h".
function(embed_file_table target table)
  embed_files(${target} ${ARGN})
  foreach(path IN LISTS ARGN)
    cmake_path(GET path FILENAME file_name)
    string(MAKE_C_IDENTIFIER ${file_name} name)
    string(APPEND includes "#include \"embedded/${name}.h\"\n")
    string(APPEND rows "std::pair{\"${file_name}\"sv, ${name}},\n")
  endforeach()
  file(CONFIGURE OUTPUT embedded/${table}.h @ONLY CONTENT [[
#pragma once
#include <array>
#include <utility>
@includes@
namespace tracksplit::embedded {
inline constexpr std::array @table@{@rows@};
}
]])
endfunction()
