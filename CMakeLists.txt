cmake_minimum_required(VERSION 3.25)
project(millrace VERSION 0.6.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  message(FATAL_ERROR "Millrace needs Clang (g++ 12 miscompiles coroutines). Run ./dev build.")
endif()

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -ffp-contract=off)
add_compile_definitions(XXH_INLINE_ALL)
add_link_options(-fuse-ld=lld-22)

enable_testing()
find_package(GTest REQUIRED)
include(cmake/precompile.cmake)
include(cmake/layer.cmake)

# In the order of their dependencies: each layer uses only those before it.
set(layers base runtime sim_runtime column format expr consensus lsm partition catalog audit feed client window erasure query upgrade
           backup publication server kafka node layouts cluster_sim grid cli)
foreach(layer IN LISTS layers)
  add_subdirectory(src/${layer})
endforeach()

millrace_order(layers "" ${layers})
add_dependencies(millrace check_order)

if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  include(cmake/fuzz.cmake)
endif()
add_subdirectory(bench/panes)
add_subdirectory(packaging)
