# `REFRESH PUBLICATION` did nothing after a subscription was made again

- **Found by** a model, testing 0.5.0.
- **How it showed.** 100 of 110 readings stayed aside after the registry's URL was mended.
- **Cause.** The first invalid offsets went with the subscription, while its group's offsets lived on.
- **Fix.** From layout 7 the catalog keeps them for a successor with the same name, table and group, until the table is dropped.
- **Cost.** A small entry for each dropped subscription.
- **Test.** test_a_refresh_after_a_change_saves_only_what_was_invalid[anew].
