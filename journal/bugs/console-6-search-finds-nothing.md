# The console's search missed groups that were there

**Found by** a model tester of the console.

**How it showed.** `3` did not find a key of 3.0, and `feeder_id = 7` found nothing.

**Cause.** Numbers were compared as text, and spaces made three terms.

**Fix.** Numbers are compared by their digits without idle zeros, so large ones stay exact. Spaces and single quotes are taken. An unknown column or another operator is named as the cause.

**Cost.** None.

**Tests.** `test_a_search_compares_numbers_and_names_its_faults` in `tests/clients/test_console.py`.
