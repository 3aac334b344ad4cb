# Erasing many keys under a roll-up by key took a node past `--memory`

- **Found by** the project's own measurements.
- **How it showed.** 100,000 keys reached up to 276 MiB of 256.
- **Cause.** Long lists of groups, [mended earlier](../uploads-in-flight.md), and then [free pages](../free-pages.md).
- **Fix.** Free pages are given back before an allocation nears the limit. The peak is 190 MiB.
- **Cost.** As there.
- **Test.** `test_erasing_many_keys_under_a_view_by_key`, which passed the limit only in some runs before.
