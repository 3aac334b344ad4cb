add_custom_target(tests)

# millrace_layer(NAME [USES target...] [TEST_USES target...])
#
# Builds the current folder's sources as the library millrace_NAME, and its tests/ as the program NAME_test.
function(millrace_layer name)
  cmake_parse_arguments(ARG "" "" "USES;TEST_USES" ${ARGN})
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
    add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  endif()
endfunction()
