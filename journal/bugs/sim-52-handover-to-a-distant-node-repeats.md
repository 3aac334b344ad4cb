# A handover to a distant node was repeated for ever

- **Found by** the simulation, as soon as its seeds had one node far from the others.
- **How it showed.** A group whose preferred leader was 120 ms away, each way, had a new term every 2.5 s, with no fault. Each time it took no write for about 300 ms, and its leader or merger lost what it had kept. One run had 148 elections in 87 s, and 29 with the fix.
- **Cause.** After a handover, the other two voters wait 150 to 300 ms for the successor. Its request for votes takes a round trip, so they had elected one of themselves by then. That one handed over again 2 s later. Each voter's patience doubles with failed elections, but theirs had not failed.
- **Fix.** Each handover to the same successor that has failed doubles the wait too, until that node has led.
- **Not chosen.** A longer wait for every handover would stop writes for longer whenever a successor has just died.
- **Cost.** A distant node still loses its first handover or two.
- **Test.** `Replication.AHandoverToADistantNodeIsNotRepeatedForEver`. It had 23 handovers in a minute without the fix.
