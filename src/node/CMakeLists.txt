millrace_layer(node TEST_PROCESSES 4 USES millrace_audit millrace_catalog millrace_feed millrace_window millrace_backup millrace_query millrace_upgrade TEST_USES millrace_sim_runtime
               TEST_PRECOMPILE node/tests/simulated_cluster.h)
