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

## What cannot be mended

Take two runs. In one, all nodes stop for a day. In the other, they restart at once with clocks that are a day ahead, and a meter's clock may be as wrong. Disks, clocks and requests are the same in both until the clocks are set back, so the nodes do the same.

- In the first run an erasure must refuse the key's records up to its latest stored one, for ever. So it does in the second, where records of those times are yet to come. Lifting it when the clocks go back would let slow clocks undo a right erasure.
- In the first run an idle table's windows must close at some point. So they do in the second, if the leap lasts as long, and finals cannot be taken back.
