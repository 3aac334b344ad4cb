millrace_layer(lsm TEST_PROCESSES 2 USES millrace_column TEST_USES millrace_sim_runtime
               ORDER rows snapshot.h parts.h memory disk read background copy tree.h)
