millrace_layer(window USES millrace_catalog millrace_expr millrace_feed millrace_partition TEST_USES millrace_sim_runtime
               TEST_PROCESSES 16
               ORDER definition . sharing panes scan source results merging overload read subscribe export)
