# Three half-hourly readings, newest first, were stored with two times swapped

- **Found by** a model, testing 0.5.0.
- **How it showed.** 02:00, 02:30 and 02:00, alone in the autumn hour, got 200.
- **Cause.** Three evenly spaced rows counted as proof of their passes, but these read the same backwards.
- **Fix.** They need a row of their series outside the hour, or the order of the whole input.
- **Cost.** The same three, oldest first, are refused too.
- **Test.** `test_three_times_that_read_the_same_backwards_need_a_neighbour`, seen to fail on 0.5.0.
