# A view that has outgrown its memory gets no finals while a disk hangs (open)

- **Found by** a model tester of the fix of [core-72](core-72-finals-wait-for-a-hung-disk.md).
- **How it showed.** A subscriber on a sound node had none for 30 s.
- **Cause.** Its finals come from a reader's own pulls, as in [end-3](end-3-history-waits-for-a-hung-disk.md).
- **Fix.** None, as there.
- **Cost.** None.
- **Test.** end-3's.
