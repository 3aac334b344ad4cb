millrace_layer(lsm USES millrace_column TEST_USES millrace_sim)
