millrace_layer(query USES millrace_window millrace_feed millrace_catalog millrace_expr millrace_format pg_query
               TEST_USES millrace_node millrace_sim)
target_compile_definitions(query_test PRIVATE MILLRACE_SQL_SCRIPTS="${CMAKE_SOURCE_DIR}/tests/sql")
