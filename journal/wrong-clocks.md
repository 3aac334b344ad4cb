# When most clocks are wrong

**Problem.** Three things take the cluster's time and cannot give it back: the watermark, the end of an erasure, and the stamp of a row that is set aside. A leap of three seconds spoiled each for a day or a year (record-12 to record-14).
No one rule serves all three, since they differ in which error does harm.

| use | too early | too late | so it goes by |
|---|---|---|---|
| The watermark | Finals wait | Finals stop, and records are late | The time before the leap, until records follow or ten minutes pass without any |
| An erasure's end | A replay is saved | New records are dropped | The time that records confirm |
| A stamp | The row is lost early | It stays too long | The later of the two times |

**The watermark.** Its time first began anew in each term, so that an outage would delay no final. But a restart is just when clocks are set wrongly. The fear was overdone: the first saved record ends the doubt, so only idle tables wait.
A clock that may rest logs no such time, since its rest would look like a leap.

**Stamps.** They must rise, since erasures and `CALL restate` mark rows by them. Only the last of these was built.

| option | verdict |
|---|---|
| Stamp by the confirmed time | After a true outage, the first rows would get old stamps, and go as soon as a record is saved |
| Write the rows again whenever their stamps lie ahead | Slow clocks look just like the end of a leap, so right rows would be moved into the past and lost |
| Let stamps go back | Every mark would need a list of ranges |
| **Go on rising, and subtract the leap when reading** | Chosen. It does so only for stamps that were given in doubt, and never to before the time that was confirmed then |

**Erasures of 0.5.0.** A limit in the partition's header was the first idea. A restore would have brought the old receipt back from another backup, and erased the new records with it. So the correction is a receipt too, and travels with them.

## An outage is no leap

The fear was not overdone after all: the wait of idle tables was a regression (outage-2). A leap is a wall clock that gains on a steady one, and a machine's steady clock outlasts the process.

| option | verdict |
|---|---|
| Begin anew in each term | An election or a restart during a leap would move the watermark again |
| Doubt for less than ten minutes | Every outage still waits, and shorter leaps do harm |
| Log the leader's own time since boot | It is lost with that one machine |
| Go on doubting if all machines have rebooted | A power cut is the usual long outage, and 0.5.0 does not wait after it |
| **Log when each voter's machine booted, and go by the most that any has counted** | Chosen. One voter that stayed up and reports is enough |

The count is `CLOCK_BOOTTIME`, which goes on while a machine sleeps. A boot is known by a random id beside the witness, so a new container counts as one.
Virtual machines that are all frozen with their clocks, and then set forward, do look like a leap. Retention and erasures still doubt every gap, since they cannot be undone and nobody's finals wait for them.

The logged time was rounded down to a minute, so after an election in a leap the watermark stood still for up to that long. A test's wait had been raised from 60 to 120 s for it.
That was a true reading of the code, but the stall was the product's fault. Boot times are exact to 2 s, and the wait is 60 s again.

## Wait for a confirmation

0.5.1 listed two faults as beyond mending (record-13 and record-14), by this proof. In one run all machines are off for a day. In another they reboot at once with clocks that are a day ahead, and a meter's clock may be as wrong. The nodes cannot tell the two apart.
In the first an idle table must close its windows, and an erased key's records must be acknowledged as erased. So they are in the second.

Neither "must" is promised. A table can wait, and a write can be refused. So the watermark now goes by the same confirmed time as retention, and the ten minutes and the boot times above are gone.

| question | options | chosen |
|---|---|---|
| How an operator confirms | `CALL seal`, which exists; a call for each table; one call | One call, `confirm_time`, that takes the time from the operator. A script that seals at `now()` would confirm every leap, and retention would then delete. Roll-ups have hidden tables, and a cluster may have hundreds |
| A table that rests | Log no time, as before; wake it; log the steady clock's count | The last, every 200 s. Without it a rest looks like an outage to the next leader, or a leap with a restart goes unnoticed. Waking sets every node of the table reporting |
| How exact the logged time is | A minute; exact whenever the watermark moves | The second. That entry is logged anyway, and the watermark does not stall after an election |
| A record under a receipt from the future | `erased`; unacknowledged; set aside; an error | An error that names the remedy. Unacknowledged rows are retried for ever without a word, and a row that is set aside may be one that was erased |
| The receipt's new date | The present; a time that the operator gives | The operator's. With the present, the very records that were refused meanwhile would become `erased` |

**Cost.** After an outage of over ten minutes, a table without new records closes no windows until somebody acts. A feed that says `now` and sends only records that are over ten minutes old stays behind by their age. That is [outage-2](bugs/outage-2-watermark-stays-behind.md) again, now on purpose and shown in `millrace.tables`.

If most clocks are wrong and saved records agree with them, nothing in the cluster knows better. Windows then close by that time, and an erasure answers `erased` by it until the clocks are set right.
