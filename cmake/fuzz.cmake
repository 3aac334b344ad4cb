# Under the preset "fuzz", each src/*/fuzz/NAME_fuzz.cpp is a libFuzzer program, and a test that runs it for a
# while. It starts from the inputs in NAME_seeds/, and keeps those that it finds in the build directory.
set(MILLRACE_FUZZ_SECONDS 60 CACHE STRING "How long each fuzzer runs as a test")

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/src/*/fuzz/*_fuzz.cpp)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  string(REGEX REPLACE "_fuzz\\.cpp$" "_seeds" seeds ${source})
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE millrace_kafka millrace_node millrace_sim_runtime -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/corpus/${name})
  add_test(NAME ${name} COMMAND ${name} -max_total_time=${MILLRACE_FUZZ_SECONDS} -timeout=60
                                ${CMAKE_BINARY_DIR}/corpus/${name} ${seeds})
endforeach()
