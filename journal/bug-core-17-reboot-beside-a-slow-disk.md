# With one slow disk, a reboot of another node leaves groups without a leader (open)

- **Found by** a model tester of the core.
- **How it showed.** One node's syncs took 3.2 s and another rebooted. There were 22 elections, and none was won.
- **Cause.** The election needs all three votes, and the slow one comes after the others have expired.
- **Fix.** Not made. Votes expire after 3 s so that a frozen candidate cannot add up those of two disks that were lost in turn. Asking the quick voters again when
  the slow one answers would keep that, but changes the rule for votes, and needs the model to be searched again.
- **Cost.** None.
- **Test.** test_writes_go_on_after_a_reboot_beside_a_slow_disk, which is expected to fail.
