# A saved window got a change that was made after its records had expired

- **Found by** seed 736, a mild run with erasures, both dimensions and a changing retention.
- **How it showed.** A sliding roll-up's window from 8 to 24 had 53 records in one group, where the model required 55. It lacked no change, but had one too many.
  The cutoff was seen at 10 at 57.04 s. Meter 12 was erased at 57.08 s, with the warning that such windows stay as they are. Yet the window lost all that meter's records, five of them before the cutoff. Three records that the model left open made up the difference.
  Its rows were exactly those of a recomputation just after that erasure.
- **Cause.** The saver had begun a batch at 56.66 s, with the cutoff at 8, for changes that could no longer hold the records. Expired records stay on disk for the subscribers, and a leader refuses a read only once they have left it. So the saver read the whole window with the erasure, and saved it at 57.12 s.
  A change of a dimension got into such windows in the same way.
- **A wrong guess** was that the window lacked a promised change. Replaying the model's history, moment by moment, found the one at which it gave these rows.
- **Fix.** Before a saver replaces heads, it asks the clock for the cutoff. If that has passed the start of one of their windows, the batch fails, and the next leaves that window out. The cutoff waits for every promised change, so none is lost.
- **Cost.** One call to the clock for each write of such heads, and a second's pause after a failed batch. First saves and roll-ups on roll-ups make no call.
- **Rejected.** Letting the check allow it would have made the warning of `erase`, and promise 3, untrue. The node's own copy of the cutoff may lag, and so may the leaders'.
  Leaving out just those heads would save the retry, but the saver then takes a window without a new head for an empty one, and after a loss it would not mark that window as lost.
- **Test.** `FrozenWindows.GetNoChangeThatWasMadeAfterTheirRecordsExpired`. Without the fix, 98 of its 100 windows get the change. The fix shifts the seed's schedule, so the seed no longer shows anything.
