# Built on request only, as in `ninja send_roofline`. They need liburing-dev.
add_executable(send_roofline EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(send_roofline PRIVATE tracksplit_core CLI11::CLI11 uring)

add_executable(tls_roofline EXCLUDE_FROM_ALL tls_roofline.cpp)
target_link_libraries(tls_roofline PRIVATE tracksplit_security CLI11::CLI11)

add_executable(relay_roofline EXCLUDE_FROM_ALL relay_roofline.cpp)
target_link_libraries(relay_roofline PRIVATE tracksplit_net CLI11::CLI11 uring)
