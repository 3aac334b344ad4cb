# A subscriber to a suspended view missed late records

- **Found by** a model, testing 0.5.0.
- **How it showed.** It got finals that were computed from the table. A late record then reached one, and the subscriber never heard.
- **Cause.** The resumed merger sealed that window with the record in it, found no difference, and vouched for the restatement. It doubts itself only if its first follower was ahead of it.
- **Fix.** The subscriber's node notes that it began ahead of the result log. It reads those windows again for every restatement that was issued or pending when the mergers passed them. That also covers a set that is only catching up, and an old cursor.
- **Cost.** One more reading of the clock for such a subscription, and its first change is read instead of patched.
- **Test.** `SuspendedViews.TellANewSubscriberOfLateRecordsInFinalsThatItGotFromTheTable`.
