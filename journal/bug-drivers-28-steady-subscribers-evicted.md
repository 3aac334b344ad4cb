# Subscribers that read steadily were evicted as stalled

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Of twelve filtered subscribers that read 1 MB a second, ten never got a final of 8.7 MB. The same happened to cursors in SQL.
- **Cause.** Reading counted only once a whole batch had been sent, so any that took over 2 s looked like a stall. Also, each 8,192 rows of a window were
  charged with the strings of all of it.
- **Fix.** Before it evicts, the node asks whether the client's connection has carried bytes in the last 2 s, for HTTP, SQL and `watch` alike. Since slow
  readers now stay, a large final under a filter waits for room, as history does. At twice the limit the old rule applies, so that memory stays bounded. The
  first try failed my own test, which showed the strings' overcharge.
- **Cost.** While slow readers fill the subscribers' memory, others' large filtered finals wait. A stalled subscriber may go after 4 s, not 2.
- **Test.** `test_subscribers_that_read_slowly_are_not_taken_for_stalled`, which was seen to fail first. Its SQL form failed and then passed too, but took 35
  s and was not kept.
