# A restore failed if its node died

- **Found by** the simulation.
- **How it showed.** The simulation counted restores that failed with `57P03`.
- **Cause.** A change of the catalog was sent only once, since a second node could not tell it from a new one.
- **Fix.** It is sent again, unless the catalog shows that it has been made. Adding the users may be repeated, and a cluster that begins to ask for a login has taken them.
- **Its rest.** A restore still failed after 30 s if lost disks left no replica of a partition able to go on. It now drops its tables and starts over, as a backup does. 320 timings of one lost disk, with reboots, did not get it stuck, so the test wipes all three.
  Its changes of a table were also repeated without end while that table kept changing. They now stop after two minutes.
- **Cost.** Starting over copies all the tables again.
- **Test.** BackupTest.ARestoreOutlastsItsNodeAtEachChangeOfTheCatalog, ARestoreStartsOverIfLostDisksLeaveAPartitionUnableToGoOn and ARestoreGivesUpATableThatKeepsChanging.
