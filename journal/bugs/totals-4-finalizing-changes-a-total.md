# Finalizing an upgrade took an erased share from an expired total

- **Found by** a model, testing the operator's tools. Only unreleased code had it.
- **How it showed.** A key was erased before `--finalize`, when all records had expired. The totals on top of a roll-up by that key were 15 and 15, and seconds after `--finalize` they were 15 and 7.
- **Cause.** The first `VACUUM` after an upgrade has all saved windows computed again, since erasures of 0.5.0 could spoil them. Unlike an erasure or a backup, it did not first tell the clock which totals have no records left: see [totals-1](totals-1-last-expired-total-loses-a-share.md).
- **Fix.** It holds retention and settles the totals, by the same function as an erasure.
- **Cost.** That one `VACUUM` fails with `57P03` after a minute if a total cannot be saved, and is tried again by itself.
- **Test.** `test_finalizing_leaves_an_expired_total_its_erased_share`.
