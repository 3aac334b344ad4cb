find_package(simdjson REQUIRED)
millrace_layer(partition USES millrace_consensus millrace_format millrace_lsm simdjson::simdjson TEST_USES millrace_sim_runtime
               ORDER table routing admission clock replica host)
