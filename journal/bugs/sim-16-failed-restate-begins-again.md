# A failed `CALL restate` begins again at the next change of leader (open)

- **Found by** the simulation, in one of 3,600 seeds.
- **How it shows.** A call failed at 14.2 s with an error of partition 0's disk. At 21.8 s a correction in its period was set aside as `late`, and a read at 24.9 s lacked it. The partition got a new leader at 29.4 s, and a later read had the correction.
- **Cause,** from that log and the code. A partition logs a running call, so that its next leader can finish it. A call that fails leaves that note, and its own leader does not try again. 0.5.0 has the same note.
- **Fix.** None was tried. The leader should try again until the call has ended. Removing the note could leave records both saved and set aside.
- **Test.** Seed 582, expected to fail.
