# An upgrade from 0.2.0 deleted records that the table had been keeping

- **Found by** the project's own list of known issues.
- **How it showed.** A table had a retention of seconds, and once had a view of 30 days. 0.2.0 kept its records for that long. They went within seconds of the
  upgrade.
- **Cause.** The clock of 0.2.0 remembered the longest window that any view had ever had. Later releases replace that with the present views' at once.
- **Fix.** The remembered length stays for as long as it keeps any record, and `retention_held_by` says so. Changing the retention ends it. A record that has a
  length but no view's name is such a one, so nothing new is stored. What an upgrade to 0.3.0 has deleted is only in backups.
- **Cost.** Such a table takes as much disk as it did under 0.2.0, until its retention is changed.
- **Test.** UpgradedTimekeeperTest.ItKeepsWhatADroppedViewHadKeptUntilTheRetentionIsChanged. It was also run by hand on data of 0.2.0 and 0.1.0, before and
  after the fix.
