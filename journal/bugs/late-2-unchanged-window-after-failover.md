# A failover brought an unchanged window whole

- **Found by** a model, before the release of 0.5.0.
- **How it showed.** Under `emit=changes`, for a window that had changed before.
- **Cause.** Once it had sent only some rows of a window, the node no longer knew what the subscriber had.
- **Fix.** It keeps those changes beside the window's last whole version, and applies them when it must compare. Under `emit=all` a window is compared by its digest, so only a resumed subscription, a notice or a loss brings it unchanged, as the manual says.
- **Cost.** The changes count against the same memory as the whole versions. After 256 of them, or once they are evicted, the window comes whole.
- **Test.** `test_a_failover_brings_no_unchanged_window`.
