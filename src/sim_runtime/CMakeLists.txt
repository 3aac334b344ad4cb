millrace_layer(sim_runtime USES millrace_base)
