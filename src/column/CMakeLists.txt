millrace_layer(column USES millrace_base zstd hwy_contrib hwy)
