# An upgrade from 0.4.0 did not follow new rules of time zones

- **Found by** a model, reading 0.5.0.
- **How it showed.** It was known, and the changelog asked for an upgrade in two steps.
- **Cause.** Releases before 0.5.0 did not record their rules, which were then taken to be the program's own.
- **Fix.** They are taken to be those of tzdata 2025b, whose digests the program now has. A first try took all zones for changed. That labelled every final in a zone `restated`, for everybody.
- **Cost.** 2.4 kB. A 0.4.0 that was built with still older rules is not noticed.
- **Test.** test_newer_rules_for_a_zone_restate_the_views_of_0_4.
