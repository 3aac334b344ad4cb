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

## What cannot be mended

Take two runs. In one, all machines are off for a day. In the other, their machines reboot at once with clocks that are a day ahead, and a meter's clock may be as wrong. Disks, clocks and requests are the same in both until the clocks are set back, so the nodes do the same.

- In the first run an erasure must refuse the key's records up to its latest stored one, for ever. So it does in the second, where records of those times are yet to come. Lifting it when the clocks go back would let slow clocks undo a right erasure.
- In the first run an idle table's windows must close at once. So they do in the second, and finals cannot be taken back.
- Without a reboot, clocks that are rightly set forward look like a wrong leap. Windows must close at some point after the first, and so they do after the second, if it lasts as long.
