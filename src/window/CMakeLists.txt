millrace_layer(window USES millrace_catalog millrace_expr millrace_feed millrace_partition TEST_USES millrace_sim_runtime
               TEST_PROCESSES 16 LONG_TESTS WorkOfAFault.* SetsOnDifferentShards.* Faults.*LargeCluster*
               ORDER definition . sharing panes scan source results merging overload read subscribe export
               PRECOMPILE catalog/service.h expr/accumulator.h expr/group_table.h partition/clock/client.h partition/host/host.h
               TEST_PRECOMPILE window/tests/cluster.h)
