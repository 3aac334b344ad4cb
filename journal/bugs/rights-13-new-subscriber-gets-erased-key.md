# A new subscriber got an erased key

- **Found by** a model, testing 0.5.0.
- **How it showed.** A minute after `erase` and `VACUUM`, a new subscription got the meter's provisional row, from a view that is revised every 15 minutes.
- **Cause.** It gets the last revision, and an erasure did not make the next one due.
- **Fix.** Each revision says which erasure it follows. An erasure makes all revisions due, from panes that are pulled afresh, and a subscription passes over those from before an erasure that preceded it. Its finals have the erasure's restatement, which `erase` awaits. This takes layout 7.
- **Cost.** One more round of revisions for each erasure.
- **Test.** `test_a_new_subscriber_gets_no_erased_key`.
