# Tests that fail now and then were provoked with stalls

## The problem

A run of CI failed in `test_a_crash_after_a_flush_in_the_middle_of_a_replay`, which passed 8 times of 8 by itself. On a busy machine a node can stand still for a second, and that is a failover.

## How the causes were found

A pytest plugin stopped a random node of the running test every few seconds, and one time in five all of them. With stalls of 0.3 to 1.5 s, the first half of that test failed 2 times of 12.
Each time another node had been elected, and had flushed where the test expected it to copy. The first guess, that the balancer had moved the leader, was not needed.

| run | stalls | tests | failed through a stall |
|---|---|--:|--:|
| Before any fix | 0.3 to 1.5 s | 718 | 13 |
| After the first four below | 1 to 2.2 s, of commands too | 662 | 10 |
| After all five | 0.1 to 0.9 s, more often | 664 | 1 |
| After all five | Every sync, for 2.6 s in each 11 | 664 | 2 |

Each is one run. Six of the 13 came from one stall, and five of the 10 were `recover`.

## Faults in the product

| what happened | cause | fix |
|---|---|---|
| Statements were refused for a second after a stall, though no other node had had any | Only the leader of the time knew through which node a change came, and the stall deposed it | The log has the node |
| `restore` ended with "node is silent" | Every call gave up after a second, also one that cannot be sent to another node | A request can outlast silence, until its timeout |
| `recover` refused to go on | It judged by its last survey, which a survivor had missed | It waits up to 5 s for a node that had answered before |
| A follower copied a new leader's last flush only after 20 minutes | A leader notifies only those who have asked it. This was found by reading | Followers ask again, at intervals that double from their last entry on |
| A lone partition with over 20 MB a second moved 60 times in a simulated hour | Its next leader led just as much. This was found by reading too | Such a move must lower the most that either node leads |

## Options for the tests

| option | verdict |
|---|---|
| Run a failed test again | Rejected. It would have hidden the first three faults above |
| A longer timeout for failovers in tests | Rejected. The tests would no longer run what users run |
| Run the cluster tests alone, and not [beside the other checks](layout-and-ci.md) | Chosen. It removes most stalls, and adds at most those tests' ten minutes to CI |
| Make each test independent of who leads, or have it wait for the leader that it needs | Chosen. The replay test now loads three large nodes, and restarts two of them small |
| Allow what a failover may bring, but only if the nodes have counted one | Chosen where the promise is conditional, such as an `UPDATE` in doubt |
| Send a change again that a stalled node has refused because of another node's | Chosen, for that one error, which promise 6 names |

Two unit tests of real sockets failed at the lowest priority beside busy loops: 6 times of 47, and 4 of 7. One now runs both loops on one thread, and the other counts the stalls of its own line.

## What failed

Giving `chromedriver` one of the tests' own ports, to close a rare race, made a frequent one. Selenium sends `/shutdown` to its port again when its object is collected, and by then the next test's driver had that port.

## In 0.5.1

The plugin is now `--stalls`. These runs left out the fault, upgrade and library tests, and shared the machine with compilers.

| stalls | pauses that nodes logged | tests | failed through a stall |
|---|--:|--:|--:|
| 0.1 to 1.5 s | 698 | 1,556 | 0 |
| 0.1 to 2.5 s | Not counted | 1,563 | 3 |

Two of the three got a right error that they did not expect. In the third a reader did not finish with a broker that takes 4 s for each answer, probably since each stall made it start again.

## What is left

An election in the middle of a write can still fail a test that counts its outcomes. A stall of over about 3 s can use up the patience of a write over HTTP, and most tests take a 503 for a failure. A test that changes the catalog through two nodes on its own connections can fail after a stall of 1 s.

## Contention finds what stalls do not

The whole suite also ran with 11 workers on 8 cores, beside compilers, with syncs of 10 to 40 ms, and with clocks shifted to other days and over midnight. No test depended on the date.
Ten clusters on one or two cores were the best way to repeat a failure.

| what failed | how often | whose fault |
|---|---|---|
| [A damaged Kafka batch counted as a loss](bugs/kafka-wild-offset-taken-for-a-loss.md) | 2 whole runs of 3 | The product's |
| [An old window stayed after a failover](bugs/publish-old-window-in-doubt-stays.md) | 1 of 72, with stalls | The product's |
| A failed load's timeout had half a second to spare | 3 of 150 | The test's |
| Six tests took a stalled node's answer for a failure, or had too little time | Once each, with stalls of up to 2 s | The tests' |
| A Kafka reader hung at its start | Only with shifted clocks | By its stack, the shift's: librdkafka takes a deadline from `gettimeofday`, which was shifted, and waits by the kernel's clock |
