# A view that its merger's node left out hung on every node

- **Found by** a model tester of the fixes.
- **How it showed.** With one node of 256 MiB among two of 2 GiB, a view that did not fit the small one gave no final and no error, and a read on the large nodes never returned.
- **Cause.** A merger knew only the views that its node can run, and took any other of the catalog for one that it had yet to plan.
- **Fix.** It treats such a view as one without panes, so that nodes which can run it recompute its windows.
- **Cost.** Such a view has no revisions, and each final is a scan.
- **Roll-ups.** One that the small node should save still held its table's retention for good. Nodes now announce their memory, and a view is admitted by the least. That alone would not do,
  since a node can be restarted with less. So the largest node also saves a roll-up that one of its shard's replicas cannot run. Two savers at once do no harm.
- **Test.** `test_a_view_that_its_merger_cannot_run_is_answered_on_larger_nodes`, which was seen to fail first. `Rollups.RecordsExpireThoughTheSaversNodeIsTooSmallForTheView`
  failed until then.
