# A restore changes nothing that it can keep

**Problem.** The manual listed three ways in which a restored cluster differed, as if they were choices. Each lost something without a word.

- A restore reported 10 records, and retention then left none, because the backup was older than the retention. That is the usual case for a backup that is fetched from an archive.
- Finals that had been published without a feed lost their `missing_feeds`, so they looked complete.
- Backups of 0.3.0 and earlier do not name their open feeds. The first sender to return made 300 of another's 400 records `late` ([tools-35](bugs/tools-35-old-backup-names-no-feeds.md)).

| retention | why not, or why |
|---|---|
| Count it from the backup's time | The table would keep a hidden offset for good |
| Refuse a backup that is too old, unless told otherwise | Those who need the records would have no way to keep them |
| **Hold it until it is set again** | An accepted loss of the catalog already does that, and `millrace.tables` shows it. Chosen |

A hold that is forgotten fills the disks, which stops writes and loses nothing. `restore` prints the statement that ends each.

The manifest now has each table's absences, and the restore gives them to the clock before it creates the views. A feed that was still absent comes back as silent,
since an absence without an end needs a feed whose return can end it.

| unnamed feeds | why not, or why |
|---|---|
| Tell the operator to open them | That was 0.4.0. It is too late once a sender has reconnected |
| Save late records in such tables | A restored table should behave as it did in its own release |
| **Open one feed in their place** | Finals wait for it, and name it if they give up, just as they would for the real ones. Chosen |

That was rejected before, because a table with one sender then waits for `feed_timeout` for nothing. Late finals are the smaller harm.

Records are loaded before the table is sealed, and without its `frozen_before`, so neither that nor `allowed_lateness` judges them again.
