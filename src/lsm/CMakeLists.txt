millrace_layer(lsm TEST_PROCESSES 2 USES millrace_column millrace_expr TEST_USES millrace_sim_runtime
               ORDER rows summary.h snapshot.h parts.h memory disk read background copy tree.h)
