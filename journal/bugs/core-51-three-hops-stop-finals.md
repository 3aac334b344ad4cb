# Cut links that leave a merger three hops from a leader stop all finals

- **Found by** a model tester who checked a record of requests under random cuts. 0.3.0 has it too.
- **How it showed.** With four of five nodes' ten links cut, writes were acknowledged and a query answered, but no final came until the links were back.
- **Cause.** A detour has one hop. A leader that keeps its majority does not hand over to a replica that is better connected, and nor does a merger.
- **Fix.** None was tried. It needs longer detours, or such a handover.
- **Test.** `test_finals_come_from_a_merger_three_hops_from_a_leader` is expected to fail.
