# Reading a new view by meter took a node past its memory

- **Found by** a model tester, who read a view of 8M groups on nodes of 256 MiB with eight workers.
- **How it showed.** Nodes peaked at up to 278 MiB. In 17 first reads of mine, 12 took a node past 225 MiB, and the largest peak was 254. Later reads of the same view stayed near 190.
- **Cause.** It was not the read. The tester and I both suspected the leaders' scans, but only first reads were high, and those run while the new view's merger catches up. A heap profile showed 107 of 146 MB in `MergedPanes::apply`.
  A merger holds its panes packed, and charged only those and the answer that it was about to unpack. Joining the two makes every cell of the window loose again, and packing them takes a sorted copy. So an answer that was admitted at five eighths of the views' room took more than all of it.
- **Fix.** `ShardLeader::bytes_to_join` estimates that work. It is charged before the merge, so that scans give way, and an answer is refused unless the whole merge fits in the room. Eight first reads then peaked at 195 to 206 MiB. The allocator keeps free pages up to 192.
  My first estimate gave each cell 32 bytes beside its empty states. The tester's script, whose view has two sketches, still reached 268 MiB: a packed sketch is large, and packing holds a buffer that doubles and then its copy.
  The estimate now counts four times the packed size of the arriving cells. Ten reads of that view then stayed at 192 MiB.
- **Cost.** A set is divided or suspended sooner if one window's groups arrive bit by bit, or if its cells are large. That was not measured at full size.
- **Test.** `test_a_merger_of_sketches_by_meter`, seen to fail at 264 MiB, and `test_workers_that_divide_a_scan_do_not_count_on_the_same_room`.
