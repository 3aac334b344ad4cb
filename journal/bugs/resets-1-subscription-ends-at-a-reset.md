# A subscription ends when its roll-up's retention is reset (open)

- **Found by** a model's check of a record of clients under faults, on the code of the release.
- **How it showed.** A view got a retention, which was reset three seconds later. Its SQL subscriber of changes got `42P01`, "the table has been dropped". That happened once, and no result was wrong.
- **Cause,** by a guess. The subscriber was reading the saved windows, whose table the reset drops. It should then compute them from the records.
- **Fix.** None was tried.
- **Test.** None.
