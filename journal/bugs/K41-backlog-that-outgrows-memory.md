# A backlog that outgrows memory drains slowly (open)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** With 600 MiB it drains at 0.77M a second, against 1.2M with 4 GiB, and live feeds wait 6.0 s.
- **Cause.** The nodes had no processor to spare.
- **Fix.** None. What was run and tried is in [the table of reruns](../stalls-seen-once.md).
- **Cost.** None.
- **Test.** None, since it depends on a machine's speed.
