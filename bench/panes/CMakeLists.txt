# With the program's own allocator and its settings.
add_executable(pane_bench main.cpp loads.cpp ${CMAKE_SOURCE_DIR}/src/cli/allocator.cpp)
target_link_libraries(pane_bench PRIVATE millrace_query millrace_grid ${JEMALLOC})
