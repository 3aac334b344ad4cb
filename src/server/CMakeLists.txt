find_package(OpenSSL REQUIRED)
find_path(CHART_JS_DIR chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
millrace_layer(server USES millrace_query millrace_window millrace_feed millrace_catalog millrace_format millrace_runtime OpenSSL::SSL re2
                           cjose jansson
               PRECOMPILE catalog/access/login.h query/session.h)
set_source_files_properties(http/console.cpp PROPERTIES COMPILE_OPTIONS --embed-dir=${CHART_JS_DIR})

# ccache does not follow #embed, so the files' digest is part of the command.
file(GLOB embedded_files CONFIGURE_DEPENDS console/* http/metrics.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${embedded_files})
foreach(path IN LISTS embedded_files)
  file(SHA1 ${path} file_digest)
  string(SHA1 embedded_digest "${embedded_digest}${file_digest}")
endforeach()
set_source_files_properties(http/console.cpp http/metrics.cpp PROPERTIES COMPILE_DEFINITIONS EMBEDDED_DIGEST=${embedded_digest})
