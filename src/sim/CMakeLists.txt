millrace_layer(sim USES millrace_base)
