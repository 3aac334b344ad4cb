find_package(OpenSSL REQUIRED)
millrace_layer(catalog USES millrace_partition OpenSSL::Crypto idn TEST_USES millrace_sim_runtime
               ORDER model . access balance replication
               PRECOMPILE base/rpc.h partition/table/table.h)
