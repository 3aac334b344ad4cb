millrace_layer(lsm USES millrace_column TEST_USES millrace_sim_runtime
               ORDER rows snapshot.h memory disk read background copy tree.h)
