# After a change of topic, a publication dropped the removals of earlier windows

- **Found by** a model tester that had not written the code.
- **How it showed.** No topic got a tombstone or a `clear`, and the state stayed `running`.
- **Cause.** Another topic got a fresh mark, which forgot that earlier windows had been sent. A change of mode and a topic that was made anew each had their own copy of the right rule.
- **Fix.** All three use `TopicMark::moved_to`. A log then clears such a window, and `upsert` stops unless no row can have left. A topic of the same name that has none of the publication's messages counts as another too, whatever its offsets are, [if one must be there](sim-45-healthy-topic-taken-for-another.md).
- **Test.** `test_a_row_that_went_to_an_earlier_topic_is_taken_back_or_stops_it`.
