# The reserve is allocated, and not just left free

## The problem

A node left the last 128 MiB of its disk free, for what makes room again. Another program could take that. Three known issues followed:
a change was made without its audit row (N2), a node did not start (start-1), and a roll-up could not save, so nothing expired (record-11).

## The options

Only the last was built.

| option | against |
|---|---|
| Write the room as zeros | The tests start about 5,000 nodes, and each would write 100 MiB. Every copy of a data directory would too |
| Allocate it only once the disk is nearly full | Another program can fill a disk in one call, or while the node is down |
| One file that is deleted when the disk is full | A program that keeps writing takes the room at once |
| All 96 MiB of the audit log, as one ring | 0.5.1 could not read it, so there would be no way back. As files of a segment's size it is 720 files, and still too few for many short segments |
| **Empty files with blocks allocated beyond their end** | It needs `fallocate`, which ZFS lacks |

With `FALLOC_FL_KEEP_SIZE` nothing is written, a replay reads no zeros, and a file that is put to use is an ordinary segment for 0.5.1. The 84 files are made in the background, with one sync of their folder for each kind.

## Three uses

- **A start** renames one of four files of 8 MiB into its first segment, and writes it in place.
- **The audit log** moves a segment into one of 48 files, and writes it in place. It does not need all its 96 MiB: it needs only to last until an administrator has made room. Logins may take 12 files, other users' changes 24, and administrators' all. After that a change is refused, which is always safe.
- **Freeing room** needs flushes, manifests and saved states, which are new files of any size, and cannot be written in place. So 64 MiB are held in 32 pieces, and a write that gets `ENOSPC` deletes one and tries again. It then allocates what is left of the piece again, and the log allocates 1 MiB ahead.
  The first version did not take the rest back. On a small ext4 beside a program that took all free room every 50 ms, each small write then cost a whole piece, and a node had none left within seconds. Starts and audit rows, which are written in place, went on.

| another program, on 520 MiB of ext4 | `DROP`, its row, and a start | windows are saved, and records expire |
|---|---|---|
| Fills the disk once | Yes | Yes |
| Then goes on appending 64 KiB every 100 ms | Yes | Yes, with 31 pieces or more left |
| Allocates all that is free every 50 ms | Yes | No. The pieces were gone within a minute or so |

The last probably waits for the same commit of the journal as the node, and so often gets a piece first. It would also take whatever retention freed. After each run, 0.5.1 opened the directories and read the row.

`free_bytes()` stays what `df` says, so every other threshold is as it was, and merges, spills and copies keep off the pieces.

## Savers

Saved windows now go on into the reserve, while their leader has 34 MiB of it and under 256 KiB uncommitted. The rest is for seals and cutoffs. No records come in meanwhile, and the oldest windows are saved first, so records expire as the savers go.
