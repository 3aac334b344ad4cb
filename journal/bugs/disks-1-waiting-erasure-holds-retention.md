# An erasure that waited for full disks kept them full

- **Found by** a model, testing the fixes.
- **How it showed.** With 200 MiB free on every node, `erase` never returned, and a shorter retention deleted nothing in two minutes. In 0.5.0 the records went after 22 s.
- **Cause.** The call holds the retention of a table with roll-ups, and renewed that hold while its leaders waited for room.
- **Fix.** A leader refuses it while the disks are full, also if they fill meanwhile, as it does a restatement. The call fails with `57P03`, which ends the hold.
- **Cost.** The call must be made again once there is room.
- **Test.** test_an_erasure_is_refused_until_there_is_room.
