millrace_layer(erasure USES millrace_window millrace_catalog millrace_partition TEST_USES millrace_sim_runtime
               PRECOMPILE catalog/service.h partition/host/host.h)
