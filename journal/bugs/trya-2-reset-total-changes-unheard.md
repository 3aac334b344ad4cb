# A total changed unheard when its retention was reset

- **Found by** a model tester. It came with [settled totals](../settled-totals.md), and 0.5.0 passes the tester's script.
- **How it showed.** A saved total of 15 had lost all its records, and kept an erased key's share. After `RESET (retention)` a `SELECT` gave 7, while a subscriber and a webhook still held 15.
- **Cause.** The followers had read the window again for the erasure, and found it unchanged. Without its saved windows the total is computed from a source that lacks the key, and nothing told them so.
- **Fix.** The tombstone of the saved windows also owes a note to the table's clock, which names the erased windows again. To other views it is like the erasure of an unknown key. No format changes.
- **Not chosen.** Counting the reset as a replacement of the view would not help, since a replacement sends no old final again.
- **First try.** The statement itself sent the note after its change. That passed the test, but a crash between the two would have lost the note.
- **Test.** test_subscribers_hear_when_it_is_no_longer_saved.
- **Cost.** Resetting a stacked view's retention waits for the table's clock. After an erasure, the erased windows of the table's other views may be sent again.
