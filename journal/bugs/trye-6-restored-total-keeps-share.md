# A restored total disagreed with its source

- **Found by** a model, testing the first fixes of erasure.
- **How it showed.** A restore applied a later erasure. A total that had lost only some of its records kept the key's share, unlike the original.
- **Cause.** The restore copied every total that had lost any record, and an erasure spares only those that have lost all.
- **Fix.** If the restore applies an erasure that the backup lacks, it computes the others again. Doing so always was the first idea, but that changes totals in which 0.5.0 had kept a share.
- **Cost.** The command reads the receipts once more.
- **Test.** test_a_restore_takes_the_share_from_a_total_that_has_lost_only_some_records.
