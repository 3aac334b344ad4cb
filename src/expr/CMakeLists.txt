millrace_layer(expr TEST_PROCESSES 2 USES millrace_format re2 crypto)
