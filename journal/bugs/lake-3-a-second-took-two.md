# With `rewrite_every = '1 second'`, a change took two

- **Found by** a tester who had not written the lake.
- **How it showed.** Ten late records, each sent soon after the last had reached its file, took 0.35 s for the first and 1.55 to 2.08 s for the others.
- **Cause.** A lake learns of changes from restatements, and the clock rests 2 s between those, or 5 s while they are wide.
- **Fix.** It rests for at most half of the shortest `rewrite_every` of the table's enabled lakes. The same ten then took 0.13 to 0.56 s, on a busy host.
- **Rejected.** Having the sender ask for restatements. It cannot see whether a change is pending, so an idle table would restate for ever.
- **Cost.** Such a table's views hear of up to four times as many restatements, or ten times if they are wide. That was not measured.
- **Test.** The end of `RestatementsAreFurtherApartOnlyWhileChangesKeepComingAllOverThePast`.
