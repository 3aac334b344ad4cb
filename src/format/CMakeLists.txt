find_package(absl REQUIRED)
find_package(simdjson REQUIRED)
millrace_layer(format USES millrace_column absl::flat_hash_map absl::time absl::strings simdjson::simdjson idn z zstd)
