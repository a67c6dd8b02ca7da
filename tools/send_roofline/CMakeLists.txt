# Built on request only: ninja send_roofline (needs liburing-dev).
add_executable(send_roofline EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(send_roofline PRIVATE tracksplit_core CLI11::CLI11 uring)
