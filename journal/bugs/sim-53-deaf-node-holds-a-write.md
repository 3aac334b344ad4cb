# A deaf node held a write for over 2 s

- **Found by** the simulation, in seed 23 on `2ce4689f`, a mild run. The fault is older than that commit.
- **How it showed.** "A write took 2018 ms." Its sender was a drained node, and its relay had just gone deaf.
- **Cause.** A deaf node tells the peers with which it shares a group, after 1 s. The sender shared none, so it waited for its own limit of 1.8 s without an answer. The relay's answer to a poll from before the fault then put that off by 0.3 s.
  A caller asks a witness about a node that has fallen silent, but neither it nor the witness counted one that talks and does not answer.
- **Fix.** The caller also asks when its pings go unanswered, and the witness also testifies against a peer that it suspects. That write then took 995 ms.
- **Tests.** `RpcTest.APeerThatTalksButLeavesPingsUnansweredIsDoubted` and `PeersTest.ANodeTestifiesThatAPeerWhichHasGoneDeafIsLost`.
