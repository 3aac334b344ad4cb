# A node crashed when it asked an unknown shard for a page

- **Found by** the simulation, in seed 1679 on `a52d10f2`.
- **How it showed.** `std::out_of_range` in `TableDef::replicas`, from `PageReader::ask_ahead`. It asked for the shard with index 4, and its node's catalog had four shards. The router had by then also read past the end of its guesses.
- **Cause.** A window's piece names its spread, and that can reach a node before the catalog that has doubled the shards.
- **Fix.** It is in the router, through which every request to a shard goes. `scatter` brings the catalog up to date if that lacks the shard, and the request fails with `57P03` if it still does. A page's request takes the count of shards when it is sent. Failing at once in the page reader was the first idea, but that gives a reader an error in a healthy cluster.
- **The same kind.** Every other use of a shard's index was read. Only the rebalancer took one from another node unchecked, with the groups whose floors are due, which could crash a keeper that has been deposed and is behind. It now skips those until they are told again. That has no test, and no seed has shown it.
- **Test.** `RouterTest.AShardThatTheCatalogLacksIsAskedOnceTheCatalogHasIt`.
