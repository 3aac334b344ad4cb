# Headers that nearly every source includes and that seldom change are compiled once.
set(common
    <algorithm> <deque> <filesystem> <functional> <map> <memory> <mutex> <numeric> <random> <ranges> <set> <thread>
    <fmt/format.h> <fmt/ranges.h> <spdlog/spdlog.h>
    ${CMAKE_SOURCE_DIR}/src/base/async.h ${CMAKE_SOURCE_DIR}/src/base/codec.h ${CMAKE_SOURCE_DIR}/src/base/time.h)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

# ccache takes a precompiled header only without a timestamp, and if told to trust the macros in it.
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
if(CMAKE_CXX_COMPILER_LAUNCHER)
  list(PREPEND CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_SLOPPINESS=pch_defines,time_macros)
endif()

function(precompile target)
  file(CONFIGURE OUTPUT ${target}.cpp CONTENT "")
  add_library(${target} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${target}.cpp)
  target_include_directories(${target} PRIVATE ${CMAKE_SOURCE_DIR}/src)
  target_link_libraries(${target} PRIVATE spdlog::spdlog Threads::Threads)
  target_precompile_headers(${target} PRIVATE ${ARGN})
endfunction()

# Has `target` use the headers that `shared` has precompiled. If more are given, it precompiles all for itself.
function(use_precompiled target shared)
  if(ARGN)
    get_target_property(headers ${shared} PRECOMPILE_HEADERS)
    list(TRANSFORM ARGN PREPEND ${CMAKE_SOURCE_DIR}/src/)
    target_precompile_headers(${target} PRIVATE ${headers} ${ARGN})
  else()
    target_precompile_headers(${target} REUSE_FROM ${shared})
  endif()
endfunction()

precompile(source_headers ${common})
precompile(test_headers ${common} <gmock/gmock.h> <gtest/gtest.h>)
target_link_libraries(test_headers PRIVATE GTest::gmock)
