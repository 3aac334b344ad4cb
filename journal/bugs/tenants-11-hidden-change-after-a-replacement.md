# After a replacement, a hidden change has a day's windows sent again (open)

- **Found by** a model tester that had not written the code.
- **How it shows.** A subscriber under a policy stays connected while its view is replaced. The first late record of another tenant then sends it all the windows of that day as `restated`. So it learns the day of a hidden change, as in [the other cases of policies-days](policies-resuming-tells-of-hidden-changes.md).
- **Cause.** The subscriber may have rows of the old query. A record that the new query hides may be in one of those, so `ChangeFollower::find_touched` counts their windows as unknown.
- **Why it is open.** Leaving those windows out would let a subscriber keep an old row of an erased key. The node would need the old query to tell, and does not keep it. Nothing was tried.
- **Test.** `test_a_hidden_change_after_a_replacement_sends_nothing`, which is marked as a known issue.
