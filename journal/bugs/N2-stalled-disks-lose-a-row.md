# A change was acknowledged without its audit row after 5 s

**Found by** a model, reading 0.5.0.

**How it showed.** The manual listed it as a limit.

**Cause.** A change waited for its row only after it was made, and a call that timed out counted as a refusal.

**Fix.** The row is [saved before the change](../audit-before-the-change.md), which is refused otherwise. Its outcome waits for a slow disk on a node that answers, until 64 jobs have piled up on it.

**Cost.** One more round of syncs for each change.

**Test.** `AuditLogTest.AChangeWaitsForDisksThatStall` and `access/test_no_change_without_a_row.py`.

**Full disks** were left open in 0.5.1, where a refusal would have stopped the `DROP` that makes room. The log now has [room of its own](../allocated-reserve.md), so a change without its row is always refused. A correction by version [waits for its row](../audit-before-the-change.md#corrections-by-version) too.
`test_the_row_of_a_change_on_full_disks_outlives_a_crash` and `test_a_correction_waits_for_its_row_and_a_new_record_does_not` fail on 0.5.1.
