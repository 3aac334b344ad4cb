# Uploads of the night when clocks go back waited for one another

**Found by** a model tester of the clients and connectors.

**How it showed.** Two uploads of 300,000 meters each, on a node with 512 MiB, stood still for 30 s, and then one got 429.

**Cause.** What a load remembers of that hour grows by doubling. Each waited for more of the share while it held the rest.

**Fix.** A stream that holds some of the share may grow whenever the others' charges fit it. The last that grew always can, so one always finishes. Newcomers wait as before.

**Cost.** The share can be exceeded by one stream's charge. Before, only a stream that was alone could do that.

**Test.** `test_uploads_of_that_night_do_not_wait_for_one_another`, which failed before.
