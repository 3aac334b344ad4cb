# Under a policy, a new subscription began at the newest final of anybody's rows

- **Found by** a model tester that had not written the code.
- **How it showed.** A screen started empty, though its user had a row in a closed window. That also told her that a later window had hidden rows.
- **Cause.** The start was chosen by the end of the table's records.
- **Fix.** Under a policy the node reads the view backwards until a row is visible. If it finds none, it starts at the last closed window, whatever that holds.
- **What is left.** The search ends after 5 s. A user without any row would otherwise have the whole history computed, and her new finals would wait for that. So a row that lies behind more hidden history than that is not sent at the start. `since` gets it.
- **Test.** `test_a_subscription_begins_with_the_newest_final_that_the_user_can_see`.
