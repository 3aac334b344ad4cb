# A final of a view on a view can have a part of one key's erasure (open)

- **Found by** a model tester that had not written the code, as another form of [followed-6](followed-6-final-has-half-of-an-erasure.md).
- **How it shows.** A subscriber reads the history of an hourly sum over a view of minutes, and a meter is erased meanwhile. Some finals give the meter 59, 58 and so on, where only 60 or no row ever held. They are restated afterwards.
- **Cause.** The source's windows are read one after another, from mergers, saved windows or records, and do not say which changes they have.
- **What was tried.** The panes that are kept between chunks were dropped once the table's clock told of a removal in their time. The test still failed, so the mixing does not need a stalled reader and a change that the clock has numbered.
- **What should work.** `Recomputation::at_one_state` already reads the source again at a pinned moment when a dimension changes. Doing so for every removal would compute each stacked final from the records for as long as corrections keep coming. So it needs a way to tell an erasure from those, and a measurement.
- **Test.** `test_a_final_has_all_of_a_keys_erasure_or_none`, which is marked as a known issue.
