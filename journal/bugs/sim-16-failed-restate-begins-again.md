# A failed `CALL restate` begins again at the next change of leader

- **Found by** the simulation, in one of 3,600 seeds.
- **How it shows.** A call failed at 14.2 s with an error of partition 0's disk. At 21.8 s a correction in its period was set aside as `late`, and a read at 24.9 s lacked it. The partition got a new leader at 29.4 s, and a later read had the correction.
- **Cause,** from that log and the code. A partition logs a running call, so that its next leader can finish it. A call that fails leaves that note, and its own leader does not try again. 0.5.0 has the same note.
- **Fix.** The note also has the newest aside stamp at the time of the call, and no later row is taken, by this leader or the next. A leader tries a failed call again until it ends. Its caller gets the error only if that has not helped within its wait.
- **Not chosen.** Removing the note could leave records both saved and set aside.
- **Until an upgrade is finalized** the stamp is not stored, so a leader that takes over a running call bounds it by its own start.
- **Test.** `FailedRestatement` in `feed/tests/client_test.cpp`, with and without new leaders, seen to fail without the fix. It replaces seed 582.
- **Since then** the call is refused until layout 8, which `test_before_finalizing_it_asks_too` holds. See [the decision](../nothing-on-a-guess.md#before-finalizing).
