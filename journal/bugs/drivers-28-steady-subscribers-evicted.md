# Subscribers that read steadily were evicted as stalled

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Of twelve filtered subscribers that read 1 MB a second, ten never got a final of 8.7 MB. The same happened to cursors in SQL.
- **Cause.** Reading counted only once a whole batch had been sent, so any that took over 2 s looked like a stall. Also, each 8,192 rows of a window were
  charged with the strings of all of it.
- **Fix.** Before it evicts, the node asks whether the client's connection has carried bytes in the last 2 s, for HTTP, SQL and `watch` alike. The first try failed my own
  test, which showed the strings' overcharge. At twice the limit readers were still evicted, so that memory stayed bounded. Now windows that find no memory
  [wait on disk](finals-1-slow-subscribers-hold-up-others.md), and no reader is.
- **Cost.** A stalled subscriber may go after 4 s, not 2. Past twice the limit, each reader still holds two or three small messages.
- **Test.** `test_subscribers_that_read_slowly_are_not_taken_for_stalled`, which was seen to fail first. Its SQL form failed and then passed too, but took 35
  s and was not kept.
  Results.SlowSubscribersAtDifferentWindowsStayWithinTheMemoryAndDelayNoFilteredFinal covers twice the limit.
