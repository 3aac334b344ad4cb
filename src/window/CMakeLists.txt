millrace_layer(window USES millrace_catalog millrace_expr millrace_feed millrace_partition TEST_USES millrace_sim
               TEST_PROCESSES 8)
