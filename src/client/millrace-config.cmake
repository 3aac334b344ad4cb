# find_package(millrace) gives the target millrace::client.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(OpenSSL)
find_dependency(simdjson)
find_dependency(spdlog)
find_dependency(Threads)
include(${CMAKE_CURRENT_LIST_DIR}/millrace-targets.cmake)
