millrace_layer(expr USES millrace_format re2 crypto)
