# The console showed numbers in JSON as strings

**Found by** a model tester of the console.

**How it showed.** `1.50` in a `jsonb` value, or in a record set aside, showed as `"1.50"`.

**Cause.** A number that a double would change was kept as a string.

**Fix.** It is kept as an `Exact`, which prints as a number. A browser that cannot give a number's digits is refused, since it would round them in silence.

**Cost.** The console needs `JSON.rawJSON`.

**Tests.** `test_numbers_in_json_are_shown_as_numbers` in `tests/clients/test_console.py`.
