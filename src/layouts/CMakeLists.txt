millrace_layer(layouts USES millrace_base TEST_USES millrace_node millrace_kafka)
target_sources(layouts_test PRIVATE ../expr/tests/notation.cpp)
# Some stored structs are private to their classes.
set_source_files_properties(tests/stored.cpp tests/messages.cpp PROPERTIES
                            COMPILE_OPTIONS -fno-access-control SKIP_PRECOMPILE_HEADERS ON)
