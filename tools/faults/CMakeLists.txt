add_component(faults tracksplit_launcher)
target_include_directories(tracksplit_faults PUBLIC ${PROJECT_SOURCE_DIR}/tools)

# The shim is preloaded ahead of any sanitizer runtime, so it is never instrumented itself.
file(GLOB shim_sources CONFIGURE_DEPENDS shim/*.cpp)
add_library(tracksplit_fault_shim MODULE ${shim_sources})
target_include_directories(tracksplit_fault_shim PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_compile_options(tracksplit_fault_shim PRIVATE -fno-sanitize=all -ftls-model=initial-exec -U_FORTIFY_SOURCE)
target_link_options(tracksplit_fault_shim PRIVATE -fno-sanitize=all)
add_dependencies(tracksplit_faults tracksplit_fault_shim)
