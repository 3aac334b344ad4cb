# A replaced view emptied a window that it had just sent

- **Found by** a model's seeded test of receivers, while mending field-1, and a model testing 0.5.0, as record-18 and record-19.
- **How it showed.** Under `emit=all`, after a view got other windows, a final came a second time without rows.
- **Cause.** The sender still listed the old provisional windows, to close each with an empty final. It named that by the present window before the old end. A renewed cursor could likewise call a window empty that only the old query had passed.
- **Fix.** It forgets provisional windows whose end is no edge any more, and renews no cursor by a window from before the replacement.
- **Cost.** None.
- **Test.** `Deliveries.AnOpenWindowOfAReplacedViewGetsNoFinal` and `NoCursorIsRenewedByAWindowThatOnlyTheOldQueryLeftEmpty`.
