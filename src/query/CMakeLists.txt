millrace_layer(query USES millrace_audit millrace_erasure millrace_window millrace_feed millrace_catalog millrace_expr millrace_format pg_query re2
               TEST_USES millrace_node millrace_sim_runtime TEST_PROCESSES 6
               ORDER parse . plan optimize exec/core engine.h exec/spill exec/operators exec/streams exec/remote bind command dump
               PRECOMPILE audit/event.h catalog/access/login.h expr/evaluator.h window/service.h
               TEST_PRECOMPILE node/tests/simulated_cluster.h query/engine.h)
