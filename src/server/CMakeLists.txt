find_package(OpenSSL REQUIRED)
find_path(CHART_JS_DIR chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
millrace_layer(server USES millrace_query millrace_window millrace_feed millrace_catalog millrace_format millrace_runtime OpenSSL::SSL re2)
set_source_files_properties(http/console.cpp PROPERTIES COMPILE_OPTIONS --embed-dir=${CHART_JS_DIR})
