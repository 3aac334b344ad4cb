millrace_layer(consensus USES millrace_base TEST_USES millrace_sim)
