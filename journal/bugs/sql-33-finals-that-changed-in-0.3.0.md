# Some finals of 0.1.0's and 0.2.0's views change in the upgrade

- **Found by** a model tester of the operator's tools.
- **How it showed.** Of 936 views on odd values, 17 changed: `to_char` of a float `-0`, `TZ` under `SET TIME ZONE 'UTC+2'`, St John's days of 2010, and the
  spelling of equal keys.
- **Cause.** 0.3.0 mended these for stored plans too.
- **Fix.** None is possible for all users. A plan does not say whether 0.3.0 has run it, so going back would change the finals that 0.3.0 has published.
- **Cost.** None.
- **Test.** Expected to fail: test_a_final_of_0_2_that_prints_a_negative_zero_stays, on data that 0.2.0 stored.
- **Since.** Such views are restated: see [one meaning](../one-meaning.md).
