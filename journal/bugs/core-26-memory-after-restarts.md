# With long texts, restarts took a node of 128 MiB to 1.25 times its memory

- **Found by** a model tester of the core.
- **How it showed.** With texts of 600 bytes and a node killed every 4 s, nodes reached 133 to 160 MiB.
- **Cause.** Heap profiles showed three things at once. A merge held 45 to 62 MB against a share of 18, since its reads ahead, its blocks ahead and its output had fixed sizes. A
  restarted follower kept up to 4 MiB of each group's newest entries, and the messages that they came in, while it replayed old ones: up to 42 MB. And a replay filled the unflushed rows' share whatever else was resident.
- **Fix.** Those buffers are at most a sixty-fourth of the memory each, and an input counts for three blocks. A follower that is over 2 MiB behind in its replay keeps no synced entry. A replay waits
  for flushes at the same lowered share as writes do. With only the buffers and the follower mended, peaks were still 106 to 137 MiB. With all of it, four runs had 106 to 113.
- **Cost.** Under about 1.4 GiB, merges of tables with text are narrower, so some records are merged once more. Under 1 GiB they read and write in smaller pieces. Neither was timed.
- **Test.** test_a_merge_of_long_texts_takes_a_small_part_of_the_smallest_node allows 21 MiB. Its merge took 29 before the fix and 13 after. The other two parts have no test but the run with kills, which is too long for CI.
- **Second attempt.** That test failed once in CI, with 23 MiB, and the 13 above was luck. It began to measure while rows were still being flushed, so the merge could take their memory unseen. Measured from
  rest, the merge took 13 to 29 MiB in 10 runs, against a share of 18: a step took two blocks of every input and copied them, and nothing counted that copy. A step is now bounded in bytes, and the
  merge takes 9 to 14 MiB in 10 runs. The test measures from rest, with the same limit. `Merge.AStepOfLongTextsIsASmallPartOfTheSmallestNode` shows it surely: 12.6 MB in a step before, and at most 4 now.
