option(TRACKSPLIT_LINK_FUZZERS "Link the libFuzzer programs; needs clang (see run_fuzzers.sh)" OFF)
add_custom_target(fuzzers)

# Builds <name>_fuzzer.cpp; further arguments are its dependencies. Other builds only list it for clang-tidy.
function(add_fuzzer name)
  if(TRACKSPLIT_LINK_FUZZERS)
    add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
  endif()
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

add_fuzzer(log tracksplit_storage)
add_fuzzer(rtmp tracksplit_ingest tracksplit_gateway)
add_fuzzer(transport_stream tracksplit_ingest tracksplit_gateway)
add_fuzzer(wire tracksplit_net)
