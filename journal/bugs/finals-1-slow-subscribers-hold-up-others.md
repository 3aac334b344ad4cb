# Slow subscribers stopped the finals of prompt ones

- **Found by** a model tester of the fixes to the views.
- **How it showed.** Eight subscribers read 8 MB finals at 100 kB a second. Prompt subscribers of another table got no final of a view without panes, and
  none after a restatement, for two minutes.
- **Cause.** The fix of drivers-28 let slow readers keep the subscribers' memory full, and nobody got a turn to read history while it was.
- **Fix.** A window for which there is no memory is rendered in messages of about 32 KiB into a spill file, and read back as its subscriber takes them. Nobody waits for
  another's memory. The first fix let only small windows pass, and queued the large ones for room, so a prompt subscriber still waited its turn among the slow ones.
- **Cost.** Such a window is rendered twice, and takes disk space until it is read. With under 1 GiB free there, it waits for memory as before.
- **Test.** Results.SubscribersThatReadSlowlyStayAndHoldUpNoHistory, which was seen to fail first.
