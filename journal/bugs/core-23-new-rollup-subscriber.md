# A new roll-up's subscriber failed when its first window closed

- **Found by** a model tester of the core.
- **How it showed.** Retention had cut into the open window before the roll-up was made. A subscriber that had reconnected got 72000 for that window.
- **Cause.** A new cursor was moved behind the windows that were cut only if the view was no roll-up.
- **Fix.** A new cursor has no claim to them, in any view: see bugs/losses-1-replacement-skips-finals.md.
- **Cost.** None.
- **Test.** Deliveries.ANewRollupsFirstCursorHasNoClaimToTheWindowThatWasCut, which was seen to fail first.
