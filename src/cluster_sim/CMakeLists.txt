millrace_layer(cluster_sim TEST_PROCESSES 6 USES millrace_node millrace_publication millrace_sim_runtime
               PRECOMPILE node/node.h sim_runtime/world.h TEST_PRECOMPILE cluster_sim/tests/script.h)
add_executable(millrace_simulate main.cpp)
target_link_libraries(millrace_simulate PRIVATE millrace_cluster_sim)
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  find_library(JEMALLOC libjemalloc_pic.a REQUIRED)
  target_link_libraries(millrace_simulate PRIVATE ${JEMALLOC})
endif()
