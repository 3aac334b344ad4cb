find_package(OpenSSL REQUIRED)
millrace_layer(catalog USES millrace_partition OpenSSL::Crypto idn TEST_USES millrace_sim)
