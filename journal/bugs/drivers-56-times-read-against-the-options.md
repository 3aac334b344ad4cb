# Times were read against their load's options

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `050126` was in 2005 under `dmy`, `IST` was Israel's time under `Asia/Kolkata`, and `GMT+01:00` was west of Greenwich.
- **Cause.** All ways in read a time as PostgreSQL does, and agree with each other. A file's writer usually means something else by these.
- **Fix.** A load refuses all three. Reading them otherwise would give a file that is loaded again other keys, and make it differ from `COPY`.
- **Cost.** Such files must be rewritten.
- **Test.** `test_a_load_stores_no_time_that_its_writer_probably_meant_otherwise`, which was seen to fail.
