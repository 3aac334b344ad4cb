# The script built other views without a word (operator-4 and -5)

- **Found by** a model tester that had not written the code.
- **How it showed.** It lost the word `RECURSIVE`, stopped at a join of 0.5.1 that names no side, and gave `SELECT * FROM pg_views` other columns. The command exited with 0 each time.
- **Cause.** A plain view was checked only if its text had been reworded, and never if it read a system view.
- **Fix.** The first two texts had been mended before. Now [every statement is run](../rehearsed-script.md), and the columns and sources of each view are compared.
- **Test.** `test_what_the_script_would_build_otherwise_is_reported`, and the two tests at the top of its file.
