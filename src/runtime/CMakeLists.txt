find_package(OpenSSL REQUIRED)
millrace_layer(runtime USES millrace_base OpenSSL::SSL curl)
