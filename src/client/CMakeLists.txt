millrace_layer(client USES millrace_feed millrace_catalog millrace_format millrace_runtime)
set_target_properties(millrace_client PROPERTIES EXPORT_NAME client)

# `cmake --install build/release --component client` installs it, with the layers below it.
include(CMakePackageConfigHelpers)
set(component COMPONENT client EXCLUDE_FROM_ALL)
set(targets base runtime column format expr consensus lsm partition catalog feed client)
list(TRANSFORM targets PREPEND millrace_)
install(TARGETS ${targets} EXPORT millrace-targets ARCHIVE DESTINATION lib/millrace ${component}
        INCLUDES DESTINATION include)
install(EXPORT millrace-targets NAMESPACE millrace:: DESTINATION lib/cmake/millrace ${component})
install(FILES feed.h DESTINATION include/millrace ${component})
write_basic_package_version_file(millrace-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES millrace-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/millrace-config-version.cmake
        DESTINATION lib/cmake/millrace ${component})
