cmake_minimum_required(VERSION 3.25)
project(library_programs LANGUAGES CXX)
set(CMAKE_CXX_STANDARD 17)

add_subdirectory(../../../examples/feed example)
find_package(millrace REQUIRED)
add_executable(send_on_request send_on_request.cpp)
target_link_libraries(send_on_request PRIVATE millrace::client)
