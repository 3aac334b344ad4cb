# The check of running writes judged rows that were late before the write began

- **Found by** the simulation, in seeds 797 and 750 on `698837b0`. The check was wrong in both.
- **How it showed.** "The watermark passed a running write, and did not name it." The check reads the clock once a write has been told to go ahead, and judges any time from that watermark on.
- **A named feed.** In 797 a cut-off node announced a request 1.4 s late. Another sender of that feed had meanwhile reported progress to 50.0, while other writes held the watermark at 21.7. The request's row was at 48.1.
  Progress says that the feed has nothing older left to send, so that row was late when the request began. The check now judges from the feed's progress too, which it takes from the same answer.
- **A full log.** In 750 the clock's leader had proposed a watermark of 81.2 a second before the write began, and could not commit it for 5 s, since its followers' logs were full. Such a clock answers reads with what it has committed, which was 77.4.
  So the move came before the write, and only showed after it. The check now judges no write whose first reading came from a clock without room. That is less than it judged before, and nothing else can tell it where such a clock stands.
- **Not built.** The clock could hold a named request that it first hears of late, in case the feed's progress overtook it on its way. No client has been told by then that its request runs.
- **Test.** Both seeds take the same steps as before, and pass.
