add_custom_target(tests)

# millrace_layer(NAME [USES target...] [TEST_USES target...] [TEST_PROCESSES count])
#
# Builds the current folder's sources as the library millrace_NAME, and its tests/ as the program NAME_test.
function(millrace_layer name)
  cmake_parse_arguments(ARG "" "TEST_PROCESSES" "USES;TEST_USES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS tests/*.cpp)
  list(FILTER sources EXCLUDE REGEX "^${CMAKE_CURRENT_SOURCE_DIR}/(tests/|fuzz/|main\\.cpp)")

  add_library(millrace_${name} STATIC ${sources})
  target_include_directories(millrace_${name} PUBLIC $<BUILD_INTERFACE:${CMAKE_SOURCE_DIR}/src>)
  target_link_libraries(millrace_${name} PUBLIC ${ARG_USES})

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE millrace_${name} ${ARG_TEST_USES} GTest::gmock GTest::gtest_main)
    add_dependencies(tests ${name}_test)
    if(NOT ARG_TEST_PROCESSES)
      set(ARG_TEST_PROCESSES 1)
    endif()
    math(EXPR last "${ARG_TEST_PROCESSES} - 1")
    foreach(part RANGE ${last})
      add_test(NAME ${name}.${part} COMMAND ${name}_test WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
      set_tests_properties(${name}.${part} PROPERTIES
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_TEST_PROCESSES};GTEST_SHARD_INDEX=${part}")
    endforeach()
  endif()
endfunction()
