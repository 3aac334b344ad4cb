millrace_layer(feed USES millrace_partition TEST_USES millrace_sim)
