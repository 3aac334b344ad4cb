# Catalogs that had split under 0.2.0 stayed split after the upgrade

- **Found by** a model tester of the operator's tools.
- **How it showed.** Five nodes knew one table and the sixth another, with the first one's records in it. `status` said that all was healthy.
- **Cause.** Copies are compared when the catalog resumes after a loss, and releases before 0.3.0 recorded none.
- **Fix.** A cluster from before 0.3.0 resumes once in any case, leaving its tables' definitions as they are. Every node is sent the whole state, and `status` names
  what it holds beyond that.
- **Cost.** In such a cluster the catalog's version and new ids leap once.
- **Test.** Losses.AnUpgradeComparesTheCopiesOnceAndDoubtsNoRetention. The tester's case was run again on 0.1.0 and 0.2.0.
