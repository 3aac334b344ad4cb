# Workers collected different tests when a minute ended

- **How it showed.** CI ran no cluster test at all. Pytest's workers had begun on both sides of a minute's end, and refused to run since their lists of tests differed.
- **Cause.** Seven tests have statements as parameters, with times that follow the clock, and pytest makes a test's name from its parameters. Collecting takes a few seconds, so about one run in twenty was lost.
- **Fix.** `tests/conftest.py` leaves times out of every name. Naming those seven by hand would have left the trap for the next test.
- **Check.** We collected twice, with the clock 400 days apart and another seed for hashing. The lists differed without the fix, and are equal with it.
