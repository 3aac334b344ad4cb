# The script of `millrace schema` showed rows that a former owner's policies hid

- **Found by** a model tester that had not written the code.
- **How it showed.** A restore left a view without its owner, by whose policies it still read. In the rebuilt cluster an administrator owned it, and its grantee saw every row.
- **Cause.** No statement names a view's authors, and the script heeded them only where a grant gave nothing at all.
- **Fix.** Such a grant is left out, and the command exits with 1 and names `OWNER TO` as the remedy. The comparison with the rebuilt catalog covers whose policies apply.
- **Beside it.** A view that was written as `TABLE t` was left out once `t` had gained a column, since no subquery may follow that word. It is reworded as `SELECT * FROM`.
- **Test.** `Dump.AGrantThatReadsByAFormerOwnersPoliciesIsLeftOut`, and `test_the_script_rebuilds_the_same_cluster`.
