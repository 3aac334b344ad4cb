find_package(simdjson REQUIRED)
# Only nodes join dimensions, so the installed client library does without `expr`.
millrace_layer(partition USES millrace_consensus $<BUILD_INTERFACE:millrace_expr> millrace_format millrace_lsm
               simdjson::simdjson TEST_USES millrace_sim_runtime
               ORDER table routing admission clock replica host
               PRECOMPILE base/rpc.h column/rules.h consensus/types.h lsm/snapshot.h)
