# A change was acknowledged without its audit row after 5 s

**Found by** a model, reading 0.5.0.

**How it showed.** The manual listed it as a limit.

**Cause.** A call that timed out counted as a refusal.

**Fix.** A change goes on waiting for a slow disk on a node that answers. That ends only when 64 jobs have piled up on it, after minutes. Disks that refuse the row or are out of reach [remain open](../rights-by-effect.md).

**Cost.** A change waits longer while too many disks stall.

**Test.** `AuditLogTest.AChangeWaitsForDisksThatStall`.
