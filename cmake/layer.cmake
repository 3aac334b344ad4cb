add_custom_target(tests)
add_custom_target(check_order)

add_library(unit_test_main OBJECT ${CMAKE_SOURCE_DIR}/src/unit_test_main.cpp)
target_link_libraries(unit_test_main PUBLIC millrace_base GTest::gmock)

# Has the build fail if a source below `prefix` includes what comes later in the given order.
function(millrace_order name prefix)
  list(JOIN ARGN "," order)
  add_custom_target(check_order_of_${name}
                    COMMAND ${CMAKE_COMMAND} -DPREFIX=${prefix} -DORDER=${order} -P ${CMAKE_SOURCE_DIR}/cmake/check_order.cmake
                    WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}/src COMMENT "Checking the order of includes: ${name}")
  add_dependencies(check_order check_order_of_${name})
endfunction()

# millrace_layer(NAME [USES target...] [TEST_USES target...] [TEST_PROCESSES count] [LONG_TESTS filter...]
#                [ORDER folder...] [PRECOMPILE header...] [TEST_PRECOMPILE header...])
#
# Builds the current folder's sources as the library millrace_NAME, and its tests/ as the program NAME_test.
# Each of LONG_TESTS gets a process of its own, which starts before the others.
# ORDER lists its subfolders, each of which may include only those before it: see check_order.cmake.
# PRECOMPILE lists the headers of earlier layers that many of its sources include, which are then parsed once.
function(millrace_layer name)
  cmake_parse_arguments(ARG "" "TEST_PROCESSES" "USES;TEST_USES;LONG_TESTS;ORDER;PRECOMPILE;TEST_PRECOMPILE" ${ARGN})
  if(ARG_ORDER)
    millrace_order(${name} ${name}/ ${ARG_ORDER})
  endif()
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS tests/*.cpp)
  list(FILTER sources EXCLUDE REGEX "^${CMAKE_CURRENT_SOURCE_DIR}/(tests/|fuzz/|main\\.cpp)")

  add_library(millrace_${name} STATIC ${sources})
  target_include_directories(millrace_${name} PUBLIC $<BUILD_INTERFACE:${CMAKE_SOURCE_DIR}/src>)
  target_link_libraries(millrace_${name} PUBLIC ${ARG_USES})
  use_precompiled(millrace_${name} source_headers ${ARG_PRECOMPILE})

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE millrace_${name} ${ARG_TEST_USES} unit_test_main)
    use_precompiled(${name}_test test_headers ${ARG_TEST_PRECOMPILE})
    add_dependencies(tests ${name}_test)
    if(NOT ARG_TEST_PROCESSES)
      set(ARG_TEST_PROCESSES 1)
    endif()
    math(EXPR last "${ARG_TEST_PROCESSES} - 1")
    foreach(filter IN LISTS ARG_LONG_TESTS)
      add_test(NAME ${name}.${filter} COMMAND ${name}_test --gtest_filter=${filter}
               WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
      set_tests_properties(${name}.${filter} PROPERTIES COST 1000000 FAIL_REGULAR_EXPRESSION "Running 0 tests")
    endforeach()
    list(JOIN ARG_LONG_TESTS ":" long_tests)
    foreach(part RANGE ${last})
      add_test(NAME ${name}.${part} COMMAND ${name}_test --gtest_filter=-${long_tests}
               WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
      set_tests_properties(${name}.${part} PROPERTIES
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_TEST_PROCESSES};GTEST_SHARD_INDEX=${part}")
    endforeach()
  endif()
endfunction()
