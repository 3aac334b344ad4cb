# An interval that ends as the clocks go back is stored an hour late

- **Found by** loading files with the ends of intervals, after the change to [stated passes](../stated-passes.md).
- **How it shows.** Some meters stamp the last interval of the first pass 03:00, a time that no clock showed then. Without `in_order` or an offset it is stored as the 03:00 of an hour later, and the true reading of that time is set aside as a conflict.
  A load stops earlier, at 02:00, unless it has `on_error=aside` or states one pass. A Kafka subscription goes on. 0.5.1 placed both by their order.
- **Cause.** By its own text, 03:00 is not in the hour that comes twice.
- **Why it is open.** Refusing it would set aside a sound reading of every other meter. An option that says that times are the ends of intervals would settle it.
- **Way around.** Give `in_order`, or add the offset. Afterwards, correct that record by hand, since sending it again is a conflict.
- **Test.** `test_the_end_of_the_first_pass_is_not_taken_for_that_of_the_second`, as a known issue.
