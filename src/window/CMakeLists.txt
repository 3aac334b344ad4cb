millrace_layer(window USES millrace_format TEST_USES millrace_sim)
