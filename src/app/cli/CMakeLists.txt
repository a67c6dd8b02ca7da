file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tracksplit ${sources})
target_compile_definitions(tracksplit PRIVATE TRACKSPLIT_VERSION="${PROJECT_VERSION}")
target_precompile_headers(tracksplit PRIVATE <CLI/CLI.hpp> <spdlog/spdlog.h>)
target_link_libraries(tracksplit PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json OpenSSL::Crypto)
foreach(component IN ITEMS admin bench config coordinator directory edge etcd hls ingest launcher gateway merger
                           processor security stage storage)
  target_link_libraries(tracksplit PRIVATE tracksplit_${component})
endforeach()

# Sanitizers need their own allocator.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  set_source_files_properties(allocator.cpp PROPERTIES HEADER_FILE_ONLY ON)
else()
  target_link_libraries(tracksplit PRIVATE mimalloc)
endif()
