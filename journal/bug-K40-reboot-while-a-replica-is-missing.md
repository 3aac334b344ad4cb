# After a reboot, a group waits for a missing replica (open)

- **Found by** a model's review of the limits that the manual stated.
- **How it showed.** With one node down, another reboots with a sound disk. Writes and finals stop until the first is back, though two of three are up.
- **Cause.** A node without its witness does not count toward a majority until the group has recognised it, which takes all the voters.
- **Fix.** None is possible while promise 1 covers old disks. Let C miss the time from t on. In one history, A and B save nothing after t, and B reboots. In the
  other they save a record, and B reboots with a copy of its disk from t. With A down, B and C hold the same bits in both. If they went on in the first, they would
  lose the record in the second. A mark of a clean stop is copied with the disk, and so is a witness on any disk that an image of the machine includes. `recover
  --accept-loss` is how an operator says that it is the first history.
- **Cost.** None.
- **Test.** test_writes_go_on_after_a_reboot_while_another_node_is_down, which is expected to fail.
