find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
millrace_layer(base USES spdlog::spdlog isal Threads::Threads)
