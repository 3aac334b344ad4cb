# After a clock's loss, a subscriber that resumed by cursor was sent all history

- **Found by** a model's reading of the code, as delivery-2, and then by a model tester of the core.
- **How it showed.** After `recover`, a subscriber that had begun seconds before moved to the survivor. It got 300,002 `restated` windows, and its next final after 166 s.
- **Cause.** A lost clock may have lost a restatement, so each subscriber gets the windows since it began again. A cursor did not say when that was.
- **Fix.** It does now. I first judged the old way sound, since subscribers at one place share their messages, cursor included. So the shared message lacks that
  part, and each way out adds it: over HTTP as one more piece of the write. A `from` beside a cursor can now only take that start back, and so hides no window that was sent.
  At first a cursor without that part made `from` count for nothing, and simulated subscribers were sent 10,000 empty windows. It counts again there.
- **Cost.** Cursors are 17 characters longer, and differ between subscribers that began at different times. New finals still wait for the windows of a loss.
- **Test.** `test_a_subscriber_that_resumes_after_the_clocks_loss_gets_nothing_from_before_it_began`, which was seen to fail first.
