cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES C CXX)

find_package(tracksplit REQUIRED)
add_executable(count_bundles count_bundles.cpp)
target_link_libraries(count_bundles PRIVATE tracksplit::client)
