# The library wrote warnings to its host's standard output

**Found by** a model's review of the code.

**How it showed.** When a node refused a connection, the warning came out among the program's own output.

**Cause.** The library used spdlog's default logger, which only the `millrace` program had pointed at standard error.

**Fix.** In the library, the layers that log have a logger of their own, on standard error. Setting the default one would have moved the host's own log.

**Cost.** None.

**Test.** `test_warnings_stay_out_of_the_programs_output`.
