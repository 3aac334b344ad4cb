# A given-up node that returned destroyed new records

- **Found by** a model tester of the operator's tools.
- **How it showed.** A table made after `recover` had 415 of its 600 records, and 194 of a lost table's.
- **Cause.** As for ops-8. Both tables had one id, and their logs the same terms and indexes, so Raft took them for one group.
- **Fix.** Ids are skipped after a loss, as in ops-8, so the two share no group.
- **Cost.** As for ops-8.
- **Test.** test_a_lost_table_is_not_taken_for_a_later_one.
