file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(tracksplit_protocol STATIC ${sources})
target_link_libraries(tracksplit_protocol PUBLIC tracksplit_wire)
