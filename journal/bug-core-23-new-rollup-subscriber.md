# A new roll-up's subscriber failed when its first window closed

- **Found by** a model tester of the core.
- **How it showed.** Retention had cut into the open window before the roll-up was made. A subscriber that had reconnected got 72000 for that window.
- **Cause.** A new cursor was moved behind the windows that were cut only if the view was no roll-up.
- **Fix.** A roll-up's starts behind those that it never had.
- **Cost.** None.
- **Test.** Deliveries.ANewRollupsFirstCursorHasNoClaimToTheWindowThatWasCut, which was seen to fail first.
