# Cut links that leave a merger three hops from a leader stop all finals

- **Found by** a model tester who checked a record of requests under random cuts. 0.3.0 has it too.
- **How it showed.** With four of five nodes' ten links cut, writes were acknowledged and a query answered, but no final came until the links were back.
- **Cause.** A detour had one hop, and a replica of the same group was never asked to lead the way.
- **Fix.** A node that is itself reached by a detour can lead the way further, through up to four nodes. The caller names the whole route, so no call can circle. That needs layout 7.
  Handing over to a better connected replica was not built: there may be none, and nobody knows all the links.
- **Cost.** While a group is out of reach, a node asks after one more peer every 200 ms.
- **Test.** `test_finals_come_from_a_merger_three_hops_from_a_leader`, and `CutLinks.ThatLeaveOnlyAChainOfNodesStopNoFinals`.
