cmake_minimum_required(VERSION 3.25)
project(send_readings LANGUAGES CXX)
set(CMAKE_CXX_STANDARD 17)

find_package(millrace 0.1 REQUIRED)
add_executable(send_readings send_readings.cpp)
target_link_libraries(send_readings PRIVATE millrace::client)
