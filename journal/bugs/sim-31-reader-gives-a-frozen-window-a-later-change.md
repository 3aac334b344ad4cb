# A reader gave a saved window a change that was made after its records had expired

- **Found by** the simulation, in seed 102299. It is [the saver's bug](sim-24-frozen-window-gets-a-later-change.md) again, in readers.
- **How it showed.** A subscriber of a roll-up got a window without an erased meter, though `erase` had warned that such windows stay as they are. Two seconds later it got the saved window, with that meter. A `SELECT` could show such a version too.
- **Cause.** The saver was behind, so the subscriber's node computed the outdated windows from their records, by marks that it had read 8 s before. Meanwhile the cutoff passed them, and the meter was erased. Expired records stay on disk for a while, so the leaders gave them, with the erasure.
- **Fix.** After it has computed or patched closed windows of a roll-up from records, a reader asks the clock for the cutoff. If that has passed one of them, it reads the marks again, and takes the saved windows. A window of which parts have been given ends the read with `57P03`, as when its records are deleted.
- **Cost.** One call to the clock, which a node's readers share, for each such stretch. Windows from the mergers or from the saved table need none. A reader that cannot reach the clock goes by its node's last reading, as it does for its marks.
- **Test.** `FrozenWindows.AreReadWithNoChangeThatWasMadeAfterTheirRecordsExpired`. Without the fix, 15 of its 100 windows get the change.
