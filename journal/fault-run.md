# The fault run on real processes

The simulation leaves out the real runtime, the sockets and HTTP, and its model was written beside the code. The fault
run's checker was written from the promises and the manual, without reading the source.

## Decisions

- **Judge against the table as it is at the end.** A request that times out may or may not have saved its rows. The last
  read settles each such row, so finals are compared exactly. A row that `restate` may have moved is optional, and
  between the two bounds only a group's count is judged.
- **Proxies, not network namespaces,** so that no root is needed. A proxy learns which node calls from the socket's
  owner. A cut holds bytes back and may deliver them late.
- **A clock shim of our own.** With libfaketime 0.9.10 preloaded, a node hangs before its first log line.
- **One dense meter.** At 500 records a second over ten partitions, 100 s wrote no component, so there was none to damage.
- **A node that is cut off answers no read.** The planted `read-without-confirming` went unnoticed, since its answers are
  stale only in the instant between another leader's first write and its own stepping down. The new rule does not wait
  for that. With readers that ask for one key ten times a second, it failed 3 of 12 cuts with the bug and 0 of 12 without,
  and CI's seed catches the bug.
- **Default progress is bounded by the requests that its median may hold.** A constant 2 s raised a false alarm of 11 s
  (seed 9002, five nodes), when a feed had just caught up and a request that it had given up arrived late. Over 2,386 windows,
  the new bound is reached 0.9 s earlier at the median, and over 1 s later for 153. A first version (9268b76) took each
  request's oldest record for the whole of a fault, and was over 1 s later for 779 of 2,318.
- **Retention has a table of its own,** with a record for each millisecond. The main table must keep all, to be judged at the end.
- **Deadlines fail a run only under a flag,** since a loaded machine can miss them by itself.

## Short runs

31 runs on 3 to 6 nodes, several at a time on a loaded machine, on successive commits up to 8683de7: 186 minutes of
faults in all, the longest run 10 minutes. 2,056 faults, 15.5 million acknowledged records, 94,842 finals compared.
No saved record was lost, and no final was wrong, repeated or missing. Seven runs failed, for five causes:

| violation | fault | afterwards |
|---|---|---|
| Finals stalled until the fault ended, up to 8.7 s | One link cut one way | Calls are routed around it: [partial cuts](partial-cuts.md) |
| The same, up to 6.6 s | One node that hears nothing | Not seen since that change. Its cause was not isolated |
| An HTTP write was refused after 5.5 s | No way to the table clock | Rows and progress share one deadline |
| A read of a view was refused after up to 13.2 s | No majority | It has a deadline of its own |
| Progress 4 s in the past got 400, "ahead of the cluster's clock" | Two mute nodes, as they healed | Refused for good only if every clock agrees |

Seeds 31, 32, 51 and 82 passed after the fixes. 13, 42 and 72 were not run again, and 14 had other faults by then. A seed
does not fix the threads' timing, so one pass is weak evidence.

The planted bug `trust-an-old-disk` was caught within a minute, with 8,940 records lost.

## An hour

Seed 115461 on five nodes at 60a0f5d, on a loaded machine, with the checks and the 23 kinds of fault of that commit: 598 faults,
5.1 million acknowledged records, 34,951 finals and 38,133 reads compared. No check failed. Of 17,706 finals that were timed, the
slowest took 1.8 s. The checks were spread over 12 processes, and took 19 minutes of CPU.

With all 27 kinds, retention and the native feed, five nodes passed 10 minutes (seed 20771, cd3babc) and 5.5 minutes (seed 20774, e10cacd).

## Twenty minutes, with spills

Side by side at 30400c4, with `--enforce-delay` and all 27 kinds. No record was lost and no answer was wrong, but both runs failed.

| nodes | seed | faults | acknowledged records | finals compared | slowest timed final | failed |
|---|---|---|---|---|---|---|
| 5 | 218405 | 191 | 1,907,031 | 12,581 | 1.5 s | 18 reads got `53100`, and `millrace feed` gave up once |
| 3 | 557155 | 191 | 1,939,256 | 9,740 | 1.8 s | 12 reads got `53100` |

- **`millrace feed` gave up.** Two nodes were paused and a third was killed. After 6 s it exited with 1, saying that
  the clock of the table had no majority. The manual says that it retries for as long as it takes.
  It now waits for the clock when it opens and closes its feed, and `tests/ingest/test_feed_waits.py` holds that.
- **The `53100` was the checker's mistake.** All 30 were the new spilling reads during `full_disk`, where the manual specifies that
  error. The checker now excuses it for those reads during that fault, and nowhere else.

The first was easy to repeat: with two of three nodes killed, `millrace feed` exited after 8 s. At 0cafef1, five nodes passed a run of
3 minutes (seed 619719): 29 faults, 290,752 acknowledged records and 1,813 finals.

## Draining

Before the nemesis moved replicas, a script that is not in the repository ran the same clients and checker at 30400c4, for 10 minutes on five nodes
(seed 32588). It drained a node and undid that, 38 times, and struck one fault within a second of each step: a kill, a reboot, a pause, a cut or
a kill of all. No check failed, over 972,115 acknowledged records and 6,319 finals, and the slowest timed final took 1.2 s.
`millrace verify` ran throughout. It matched 226 times and never differed. Nine times it declined because a restatement was under way,
and once it could not connect, as did one `drain`, with all nodes killed. No node was added or removed.

## Moves

Those drains lost nothing, nor did 307 more moves among 609 random faults, on a release that could lose a fifth of a table. So `--moves` has plots
beside its plain drains. Each was run on 0.2.0 with seed 1:

| `--only` | nodes | times struck | what 0.2.0 did |
|---|--:|--:|---|
| `old_machine` | 3 | 4 | Lost 20,078 of 92,714 acknowledged records |
| `there_and_back` | 5 | 3 | Lost 214 of 186,342, and gave 19 wrong finals |
| `outlive_newcomers`, striking any founder with any bad disk | 5 | 4 | Lost nothing |
| The same, mostly with an empty disk, on a founder whose partition has no other founder | 5 | 3 | Lost 1,708 of 134,599, and gave 112 wrong finals |
| `pause kill` | 3 | 8 | Acknowledged 2 of 27 values of a new column, and stored NULL |

- **An old disk is the weaker fault here.** A copy from after the move still names the new voters, so only an empty disk elects nothing.
- **With moves, outages are judged from all triples of nodes.** The placement that the nemesis read a moment ago may be wrong. An outage is
  certain only if no two nodes can talk, and possible if some three have no pair. One fault at a time still excuses no delay.
- **A table that gains columns is not made again under its old name.** A `DROP` that timed out on a paused node would drop its successor.

The new rule passed 5.6 minutes with all 33 kinds on five nodes (seed 1, at the commit that brought it): 515,984 acknowledged records, and the slowest timed final took 0.9 s.
So did these, on a host at a load of 40 to 90. The last three had `--enforce-delay`:

| commit | with | nodes | seed | minutes | acknowledged records | slowest timed final |
|---|---|--:|--:|--:|--:|--:|
| b633b5b | Frames in the log | 6 | 2 | 7.2 | 619,884 | 2.5 s |
| 6ab7489 | The new links and the sharded mergers | 6 | 3 | 5.6 | 412,558 | 0.9 s |
| 352d666 | The oldest event time first | 5 | 4 | 5.7 | 505,571 | 2.4 s |
| 89ac94e | | 6 | 5 | 5.2 | 468,403 | 0.5 s |

## Transactions, and a cut that leaked

The run had no client that needed the catalog's answer at once. One that enters a number in two reference tables by one transaction, and
reads them on any node, failed its first run: a node that could hear nothing answered six reads, and rightly. Nodes had been given their
peers' own ports for `--join`, not the proxies', and a node that gets no answer asks those too. So in every earlier run a node that was cut
off could still reach the catalog.

With that mended, no answer was wrong in 17 runs of 3 to 6 minutes, the last eleven with a top N and the last five with a roll-up. One with `--enforce-delay` had an HTTP write refused
after 6 s: 2 s for the catalog, and then 4 for the partition. The first wait now counts toward the second.

Rights are not in the run, since the first user would make every client log in. `tests/access/test_rights.py` and `recovery/test_stale_catalog.py` hold them, with
paused nodes.

## Separate machines

Six virtual machines of four cores, with TLS, at 60a0f5d. Their power loss drops unsynced writes and closes no connection.
It tears no block, and leaves `/dev/shm`, so the witness was removed by hand in over half the cases.

| run | faults | checked |
|---|---|---|
| 10 minutes, beside `bench grid` at 300,000 records a second | 25: power loss of one node, of two and five times of all; two-way, one-way and partial cuts; loss, delay and reordering; slow and full disks, on one and on all; clocks off by an hour and a day; a machine replaced | 814,908 records, 6,439 finals, 9,338 reads. The benchmark gave no verdict: see below |
| 4 minutes, likewise | Three slow disks in turn; power loss of all, twice | 367,696 records, and the benchmark's 66 million and 11,655 windows |
| Three runs of `bench grid` alone, at 1.5 million | 13: see [failover under load](#failover-under-load) | Every outcome, and one window in four or eight |

No saved record was lost, and no answer was wrong, repeated or missing. What failed was time, and one host had shown none of it:

| fault | effect | cause |
|---|---|---|
| One slow disk: 20 operations or 2 MiB a second | Finals on all nodes were 10 to 18 s late, four times of four | All four workers of that node sat in `fsync`, and at 20 operations it went on leading |
| One full disk | No write completed for the 22 s that it lasted | Its leaders held writes back, and went on leading |
| One node cut off, with subscribers | They waited 5, 5 and 8 s more once it was back | Each other leader scanned 200 million records in those seconds, so it seems to rebuild its panes |
| Power loss of all, at 1.5 million records a second | Finals came 10.7 s after the watermark | Panes were in memory only |
| Power loss during a request of `bench` | It waited for ever | No deadline, and nothing tells a client that its peer is gone |

The first two are now `slow_disk` and `full_disk`, which both failed under `--enforce-delay` at 6ce146e. Since 460a12c flushes have threads of
their own and a leader short of disk hands over, and both pass on one host. They have not been tried again on separate machines.

## Failover under load

Six virtual machines of four AMD EPYC cores, linked by TLS through tunnels, under `millrace bench grid --cluster` at 1.5M
records a second from a seventh. One node is struck for 3 to 12 s, mostly just before a window is due. The figures are the worst
of three runs at commit 60a0f5d, in which every answer was right.

| fault | times | slowest acknowledgement | final, from the watermark | from the window's end plus lateness |
|---|---|---|---|---|
| Killed | 2 | 1.4 s | 0.4 s | 1.8 s |
| Paused | 3 | 2.4 s | 1.4 s | 3.3 s |
| Cut off from nodes and clients | 2 | 2.0 s | 1.0 s | 2.7 s |
| Wiped; whole again 15 and 33 s after its start | 2 | 1.9 s | 0.8 s | 2.0 s |

Two more faults are measured on one busy 32-core host, with six nodes linked through proxies under `millrace bench grid --cluster`.
The figures are the worst of three runs, in which every answer was right: at 150,000 and 300,000 records a second at commit
30400c4, and at 500,000 at 6c72299. Neither fault has been repeated on separate machines, or at 1.5M, since
[both made finals late there](#separate-machines).

| fault | times | slowest final |
|---|---|---|
| One node is cut off from the others for 8 s, which its subscribers wait out | 7 | 1.2 s after the cut ends, and 6.4 s from the watermark |
| All six are killed, and start without their witnesses after 2 s | 2 | 0.8 s from the watermark, and 6.0 s after the last node listens |

## The cut and the restart, again

Since then a node that was cut off copies its peers' panes, and sealed panes are kept on disk. Old and new ran one after the other on one
host at a load of about 50: six nodes, `bench grid --cluster --meters 6000000 --seconds 165`, a node cut from its peers for 8 s at 79 s
and another at 109 s, and all killed at 139 s. Every answer was right. One run each:

| | 60a0f5d | 30400c4 |
|---|---|---|
| Last final, after each cut ended | 1.3 and 3.0 s | 0.4 and 0.9 s |
| Records scanned for panes in the 22 s around each cut, of 6.6 million written | 143 and 166 million | 54 and 76 million |
| Last final after the restart, from when the last node listened | 10.5 s | 3.3 s |
| The same, from the watermark | 3.1 s | 0.7 s |
| Records scanned in the 12 s after the restart | 1,089 million | 66 million |

A cut still costs scans, but they do not grow with the table: at 150,000 records a second, cuts at 79, 199 and 319 s cost 34, 38 and
38 million, and finals came 0.2 s after each. At 300,000 the old code too kept within 5 s of a cut's end, so the comparison shows a
gain, and does not show that the promise holds at 1.5 million.

## Separate machines, on the new write path

Five machines of two cores ran 4e7c3df with TLS for ten minutes, through 21 faults: eight losses of power, three of them on all machines, two empty disks, a pause, and ten partitions of six kinds.
All 948,124 acknowledged records were stored once, no final was wrong, repeated or missing, and the latest came 0.4 s after it was due.

The same commit passed an hour on five nodes with moves (seed 11): 373 faults, 5.05 million acknowledged records and 16,680 timed finals, of which the slowest took 1.9 s.
Two fixes to replication came after both runs: see [the simulation](simulation.md).

## False alarms, found by reading

Before 0.5.0 the run was read for ways to fail without a fault in Millrace. None of these had been seen to fail it.

| race | what it would have caused | now |
|---|---|---|
| On a fresh checkout, several tests compile the shim into one file at once | A node loads half a library, or none | Each renames its own file into place |
| Python 3.11's `Path.glob("**")` raises if a directory goes while it walks, and clients drop a table every few seconds | The nemesis ends | `glob.glob`, which skips it |
| The proxy knew a node by the id that `Popen` returns, and a node can connect before that | The link counts as a command's and is never cut, so an "isolated" node answers | The node's shell writes the id first |
| A record was stamped with the client's clock and erased milliseconds later, by the cluster's | Its replay is later than the erasure, and rightly not refused | Those records are 5 s old |
| Subscribers left 20 or 45 s after the load, though changes are promised within 60 s | A restatement counts as missing. In a run that passed, the last one came after 36.8 s | They stay for the 60 s |

## A run of its own for users and upgrades

A first user makes every client log in, and a node that is cut off then refuses logins after 2 s. In the long runs that would hide whether it also refuses stale reads.
So roles, the audit log, rolling upgrades and summaries got a third run, of a minute, which CI runs beside the two long ones.
Its checks need no timing: each client is the only writer of what it judges, and a request that it gave up can change nothing later.
A small table gets summaries only two minutes after its last flush. Erasing a spare key and running `VACUUM` merges it at once.

## Wrong guesses

- The checker first required every sliding window that holds an acknowledged record to show in a view. A window is
  promised only from when the feeds' event time is within one slide of its end, and that is now the rule.
- `depose` was written to catch the unconfirmed read. In six tries the woken node answered nothing at all.
- Retention seemed stuck, for the whole of a run. It waits for about 30 s after each failover of the table's clock, so it is
  now required to move only once the faults are over.
- Paused nodes once answered. The shell that had started the run had exited, and the kernel wakes the stopped members
  of an orphaned process group. Start a background run with `setsid`.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The fault run

It records what clients send and get back, and then judges that history, which takes about a quarter as long again. `test_checker.py` shows
that each check rejects a doctored history. It needs Python 3.11, and `clang-22` once, for `build/fault-shim-*.so`.

A loaded machine can miss a deadline with no fault at all, so here CI holds only the 60 s of a change, and prints the other delays. It holds the deadlines in simulated time: those of finals in the
simulation, and those of refusals in `src/query/tests/refusal_test.cpp`. `--enforce-delay`, or
`MILLRACE_ENFORCE_DELAY=1` for the test, makes a late final or refusal a failure, and also the refusal of a write that has its majorities.

| clients | what they do |
|---|---|
| Seven feeds, 1,500 records a second | Give up on requests and resend through other nodes. One uses `INSERT`, one `millrace feed`, and the rest HTTP. Two also send duplicates, conflicts, and late and future records, of which the table saves those within 20 s. One stalls and dies |
| A feed, a reader and a subscriber of a second table | Write 1,000 records a second under a retention of 30 s, and count them, ad hoc, through a view and through a roll-up |
| Subscribers | One stays on each node, five move by cursor, three apply `emit=changes`, two follow a top N, and one stops reading for up to two minutes |
| Two readers on each node | One reads records, counts and views, new and old, also under `allow_incomplete` and with so little `work_mem` that they spill. The other reads single keys, ten times a second |
| Operators | Create, follow and drop views, `restate` and `seal`. One adds columns, and at once writes each through every node |
| A clerk | Makes every kind of change to [the grid](one-table-in-the-fault-run.md#the-grid) |
| A bookkeeper | Changes two reference tables in one transaction, which it commits, rolls back or gives up, and reads them on any node |

### Faults

Up to three overlap. `--only` picks kinds by these names.

| | faults |
|---|---|
| Processes | `kill`, `kill_two`, `kill_all`, `pause`, `pause_two`; `reboot` and `reboot_all`, which also remove the witness; `depose`, in which a paused node wakes cut off |
| Links, through proxies | `isolate`, `isolate_all`, `mute`, `deafen`, `cut_link`, `cut_one_way`, `delay` |
| Disks | `empty_disk`, `old_disk`, `old_disk_and_reboot`, `flip_log`, `flip_component`, `flip_manifest`; `amnesia` and `old_machine`, in which a node forgets writes while their only other holder is down |
| Devices | `slow_disk`: a sync takes 0.1 s, 0.5 s or for ever; `full_disk`: 100 MiB is reported free; `failing_disk`: syncs fail |
| Clocks | `wrong_clock`, `jumping_clock`, `start_with_wrong_clock`: by 3 s to 400 days |
| With `--moves` | `drain`, which is then undone; `remove`, after which the node joins again; `replace`; and the simulation's last two plots, `there_and_back` and `outlive_newcomers` |

With `--lose-power`, which needs root, each node has an ext4 file system of its own, and a reboot drops what was not synced. The faults of the row Disks are left out then.

With `--moves`, three nodes found the cluster, the rest join under load, and a node is replaced after 10 s of silence.
Components merge only if the run crosses a multiple of ten minutes. Retention gives finals 20 s without a fault, or 90 s in all,
so it moves only now and then among all these faults: `--only wrong_clock jumping_clock delay cut_link` tests it more.

### Checks

| promise | check |
|---|---|
| 1 | Every acknowledged record is in the table at the end, with its values. Every record set aside is kept, and for a true reason. `restate` moves the late ones. Retention removes what is old, and nothing else. A transaction is made whole or not at all |
| 2 | No key is stored twice or called `saved` twice, and nothing is stored that was not sent. No provisional result counts more than was sent |
| 3 | Every final equals the checker's own recomputation. None is repeated, out of order or missing, and every subscriber is left with every restatement. One that stays on a node gets each within 60 s, not counting outages and that node's faults. The watermark waits for each feed, or the final names it. A roll-up keeps every window. Any other view shows none that retention has cut, and a subscriber that retention outruns is told so |
| 4 | While a partition has no two replicas that can talk, no read that needs it is answered and no later window turns final, even when `CALL seal` asks for it. While that is true of all partitions, no new row gets an outcome. With `--moves`, only that last case is known for sure, and judged |
| 5 | Each answer has all that was acknowledged before it was asked for, unless it came with a warning, and nothing that the table lacks at the end. A node that is cut off answers none |
| 6 | Every other error says to try again, also that of a backup or a restore, no node ends by itself unless a sync fails, `millrace feed` does not give up, and the cluster heals within two minutes |

### The upgrade run

This run has users, and begins with the previous release's own program. Its nodes go to this release and back, among `kill`, `depose`, `old_disk` and `empty_disk`. The upgrade is finalized under load, and those faults strike again.
From then on, two subscribers and a reader are under row policies, and the reader's keep changing. Another subscriber logs in by tokens that last 4 s, from a real provider that keeps changing its keys, which needs Node.js. `run --users` has them among all kinds of fault.
All the clients and checks above take part, though the grid's records expire only after finalizing. There are two more clients:

| client | what it does | check |
|---|---|---|
| A historian | Updates, deletes, erases and vacuums old records that have summaries | After each change, their hourly totals equal its own, ad hoc and through a view |
| A warden | Gives users a right through two roles, and takes it away in one of six ways | No node then honours the right, even in its first request after a pause or a restart. The audit log has no password, no creation twice, and no acknowledged one as failed |

A missing row of the audit log is no failure here, because disks that are full or out of reach may cause one. `tests/access/test_audit_log.py` checks for those.

### On separate machines

`record` and `check` need only Python 3.11. Cause the faults by other means, and end them before the time is up.

```sh
python3 -m faults record history.jsonl --http a:7480,b:7480,c:7480 --seconds 600 \
  --ca-file millrace-ca.pem --password-file admin-password
python3 -m faults check history.jsonl faults.jsonl
```

`--feed-command 'millrace feed --cluster a:7400 ...'` adds the native feed.
`faults.jsonl` is optional. Its `Fault`, `Outage` and `Isolation` lines, which `tests/faults/history.py` defines, say what was broken
when; promise 4 and `--enforce-delay` need them. `python3 -m faults nemesis DIR` is the other half alone: a local cluster
and its faults, for any load.
