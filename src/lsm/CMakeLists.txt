find_package(OpenSSL REQUIRED)
millrace_layer(lsm TEST_PROCESSES 2 USES millrace_column OpenSSL::Crypto millrace_expr TEST_USES millrace_sim_runtime
               ORDER rows summary.h sieve.h snapshot.h parts.h erasure.h memory disk read snapshot_memory.h background copy tree.h)
