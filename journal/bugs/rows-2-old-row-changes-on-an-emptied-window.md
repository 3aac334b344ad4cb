# Old row changes were sent as the whole of an emptied window

- **Found by** a second reader of [the fix for recomputed windows](rows-1-old-row-changes-on-a-recomputed-window.md), while writing its test.
- **How it showed.** Under `emit=changes`, a subscriber that was catching up got a window marked `whole` with one of its three rows. No state of the table ever gave that. The next message emptied it again.
- **Cause.** The subscriber had begun a restatement that changed one row, and later ones deleted all the window's records before it came to read that window. A window without records has no version, from the mergers or from any other source, so nothing said that it was ahead. The changed row was then its first message, and a first message is whole.
- **Fix.** A window that the subscriber has as empty, in time that was read for it, takes no row changes and is read again. Live finals need no such rule, since the mergers publish a window's first version before any of its changes.
- **Test.** `LaggingSubscriber.GetsNoOlderRowsInPlaceOfAWindowThatHasBeenEmptied`.
