find_package(absl REQUIRED)
find_package(simdjson REQUIRED)
millrace_layer(grid USES millrace_feed millrace_catalog millrace_runtime absl::time simdjson::simdjson)
