# An erasure is a rule first, and a receipt later

**Problem.** A utility must forget a customer: at once for readers, soon for the disks, and for ever for replays. `DELETE` does none of that. It writes a tombstone and an audit row for each record, and both have the key.

Only the last option was built.

| option | why not, or why |
|---|---|
| `DELETE` without the audit trail | A tombstone for each record keeps the key, and stops only the replays of records that were stored |
| A cipher key for each customer | Columns are encoded across thousands of keys |
| Rules in the catalog | A meter a second would go through one log to every node, and that log would have to be purged too |
| **Rules in the key's partition** | They are ordered with the rows, and are copied and backed up with them. Chosen |

- A rule is a key and a range of event time, and does not ask when a row was logged. Rows in files have lost their positions, so it could not. Stored rows that lie ahead of an erasure get narrow rules of their own instead.
- A rule has the plain key until it is swept, because a scan can then skip blocks by their minima and maxima. With only a hash, every scan would hash every key.
- A roll-up's row is blanked, not removed. Its window's head counts the rows, which is how a loss is noticed, and rewriting ten years of heads for each meter would cost far more.
- `VACUUM` waits for a node that is down. The other choice was to return while a disk still has the bytes.

## Costs

These are CPU seconds of three nodes together, on a busy machine.

| work | without rules | with rules |
|---|---|---|
| Inserting 24M records, beside a million erased keys | 4.75 | 4.77 |
| 30 scans of 12M records whose times no rule overlaps | 0.64 | 0.57 |
| 30 scans of 24M records, half of them under 1,200 unswept rules | 0.98 | 1.50, and 0.86 after `VACUUM` |

One call for one key with 120 records takes 1.4 ms, and one call for 1,000 such keys takes 60 ms. Their `VACUUM` takes 0.25 s.

## What failed

Most leaks were of values that no row uses any more. Searching the files for known texts found them.

- Blocks and frames carried their batch's whole dictionary, and a log entry kept the rows of a frame that it left out.
- A block's least and greatest text came from that dictionary too. Only the simulation found that one.
- Replaced rows of saved windows, and a removed record beside its negative in a pane, still had the values.
- Every erasure changes the oldest time that is kept, and retention waits for changes. So a steady stream of them stopped it. A change now says how much had expired when it was made.

## Later erasures in a restored roll-up

A restore blanked only typed rows. With conversion held off by hand, a backup of 0.4.0's packed windows came back with all three rows of two erased meters.

| option | why not, or why |
|---|---|
| A backup waits for the conversion | It would then wait for ever on full disks, or for a view that cannot run: just when a backup is wanted |
| The conversion applies the receipts | The windows are read in their old form until then, and the old pages keep the bytes |
| The restore takes the rows out of the packed pages (chosen) | A pure function in the copy that it makes anyway. It also cleans pages that were converted but not yet dropped |

Reading that code showed a second hole. An erasure reaches the records before the roll-ups, so a backup can have its receipt and still have the windows, and the restore skipped receipts that the backup had. It now applies those too, to the windows that end by the erasure's time. A window that straddles that time is left as the backup has it, since it may be restated already.
