# Some spans with seconds were still read as offsets

- **Found by** a model tester of the fix of [drivers-71](drivers-71-abbreviations-and-spans.md), which had left them.
- **How it showed.** `00:15:00-00:30` and `23:45:00-00:15` were saved 30 and 15 minutes off.
- **Cause.** The fast path took half an hour for a zone's offset, and the other refused only an end that was later than its start.
- **Fix.** After seconds and without a `T`, every offset that no zone has is refused. `00:45:00-01:00` cannot be told from a time in the Azores. `EST` means what it does in PostgreSQL, also with Australia/Sydney, as the manual says.
- **Cost.** An old offset such as Guyana's `-03:45` needs a `T`.
- **Test.** Three more cases of `test_a_load_guesses_at_no_abbreviated_zone_or_uneven_span`, seen to fail.
