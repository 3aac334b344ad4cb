# After an accepted loss, nodes kept different catalogs

- **Found by** a model tester of the operator's tools.
- **How it showed.** Five nodes knew one table and the sixth another, with the first's records in it. `status --wait` exited 0.
- **Cause.** The catalog went on from the survivor's version and next id, so both were used twice, and copies compare only versions.
- **Fix.** After each loss the catalog's leader logs a `Resumption`, which skips every version, id and epoch that the lost changes can have used. A node that returns
  is thus behind, and is sent the whole state. It keeps and reports the tables that it held and the catalog lacks, and adds lost columns again. `recover` first lets
  the survivor take the newest copy of any running node. A cluster that accepted a loss under 0.3.0 logs the entry on its upgrade, so its copies agree again, and a
  node that took one table for another says so in `status`.
- **Cost.** Ids and versions become large. A returning node can need one more `recover --accept-loss`.
- **Test.** tests/recovery/test_lost_catalog.py, and the Losses unit tests.
