# A lone `UPDATE` failed with 40001 if a Flush or Close came before its Sync

- **Found by** a model tester of ad-hoc SQL, in the code.
- **How it showed.** Four sessions that sent Execute, Flush and Sync had 54 of 80 updates of one row fail.
- **Cause.** Only a statement whose very next message was Sync counted as alone in its transaction, and so was run again.
- **Fix.** Flush and Close are looked past. A client that holds its Sync back until it has the statement's tag can still get `40001` there: it may yet send
  more, and a count that it has seen cannot be taken back.
- **Cost.** None.
- **Test.** `test_a_lone_update_is_run_again_whatever_comes_before_its_sync`, written with the fix. The failure was seen on real processes.
