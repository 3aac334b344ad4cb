# A relay with an old catalog held a write for over 2 s

- **Found by** the simulation, in seed 888 on `07c62cab`, a mild run.
- **How it showed.** "A write took 2088 ms."
- **Cause.** The link between the relay and the catalog's leader was cut, and the table was altered just then. The relay sent its rows under the old epoch, the partition's leader refused them, and the sender tried the same relay again until that had the new catalog.
- **Fix.** A sender goes to the leaders itself if its relay is still behind 200 ms after the write began.
- **Not fixed.** The relay took 1.5 s to get that catalog. As a keeper it asked itself first, was told of the silent leader, and spent another second on that one.
- **Test.** That seed takes the same steps, and the write takes 1.4 s. There is no scripted test.
