millrace_layer(consensus USES millrace_base)
