# What this program shares with tracksplit-bench. The linker would drop allocator.cpp from a static library.
set(shared_sources address_flags.cpp allocator.cpp run_command_line.cpp)
add_library(tracksplit_command_line OBJECT ${shared_sources})
target_compile_definitions(tracksplit_command_line PUBLIC TRACKSPLIT_VERSION="${PROJECT_VERSION}")
target_link_libraries(tracksplit_command_line PUBLIC tracksplit_net CLI11::CLI11)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources ${shared_sources})
add_executable(tracksplit ${sources})
target_precompile_headers(tracksplit PRIVATE <CLI/CLI.hpp> <spdlog/spdlog.h>)
target_link_libraries(tracksplit PRIVATE CURL::libcurl nlohmann_json::nlohmann_json OpenSSL::Crypto)
foreach(component IN ITEMS admin command_line config coordinator directory edge etcd hls ingest launcher gateway merger
                           deployment processor recording security stage storage whip)
  target_link_libraries(tracksplit PRIVATE tracksplit_${component})
endforeach()

# Sanitizers need their own allocator.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  set_source_files_properties(allocator.cpp PROPERTIES HEADER_FILE_ONLY ON)
else()
  target_link_libraries(tracksplit_command_line PUBLIC mimalloc)
endif()
