# A restore failed if its node died

- **Found by** the simulation.
- **How it showed.** The simulation counted restores that failed with `57P03`.
- **Cause.** A change of the catalog was sent only once, since a second node could not tell it from a new one.
- **Fix.** It is sent again, unless the catalog shows that it has been made. Adding the users may be repeated, and a cluster that begins to ask for a login has taken them.
- **Cost.** None. A restore still fails after 30 s if lost disks leave no replica of a partition able to go on.
- **Test.** BackupTest.ARestoreOutlastsItsNodeAtEachChangeOfTheCatalog.
