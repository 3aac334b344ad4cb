# A final lacked a straggler after a change log had forgotten it

- **Found by** the simulation, in seed 202428 on `e3b4b4df`, where change logs keep 629 ms. No release had the bug, which came with `4a4b434f`.
- **How it showed.** The final of `v0` that ends at 112 lacked a saved record of meter 28, and no restatement followed.
- **Cause.** A leader shares a delta between pulls that go from the same cut to the same snapshots. But two such pulls can look up their changes at different moments, and a change log can forget rows in between.
  The later lookup then marks that time as unknown, and its delta has only the rows that are left. Its own merger drops those panes, and asks for the slice again.
  The leader answered with a kept base. The earlier lookup, which was still cached, said that all changes since were known. Yet the rows came from the incomplete delta.
- **Fix.** A delta stands for another lookup only up to the first time that its own lookup has marked and the other has not (`alike_until` in `window/source/answer.cpp`). The rest is scanned from the other's rows.
- **Tests.** `LeaderPanes.ShareNoDeltaThatWasMadeAfterAChangeLogHadForgottenItsRows`, and the seed.
