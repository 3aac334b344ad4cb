# With the program's own allocator and its settings.
add_library(pane_loads OBJECT loads.cpp planning.cpp ${CMAKE_SOURCE_DIR}/src/cli/allocator.cpp)
target_link_libraries(pane_loads PUBLIC millrace_query millrace_grid ${JEMALLOC})
add_executable(pane_bench main.cpp)
target_link_libraries(pane_bench PRIVATE pane_loads)
add_executable(merger_bench merger.cpp)
target_link_libraries(merger_bench PRIVATE pane_loads)
