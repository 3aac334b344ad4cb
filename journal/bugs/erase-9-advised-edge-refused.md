# A refused erasure advised an edge that was refused too

- **Found by** a model, testing the fixes.
- **How it showed.** Under a sliding roll-up, each edge of the window that the error named cut another window.
- **Cause.** The error knew only the first window that it met, of the first roll-up.
- **Fix.** It also names the time from which no roll-up by the key has a window that cannot be divided.
- **Cost.** None. That time moves on with retention, so on a live table it is good only for a while.
- **Test.** test_the_time_that_a_refusal_advises_erases_a_sliding_rollup_by_a_dimensions_key.
