find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
millrace_layer(base USES spdlog::spdlog isal Threads::Threads)
set_source_files_properties(layout.cpp PROPERTIES COMPILE_DEFINITIONS MILLRACE_VERSION="${PROJECT_VERSION}")
