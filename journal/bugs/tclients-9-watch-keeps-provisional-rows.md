# `millrace watch` never took back a provisional row after it had resumed

- **Found by** a model, testing the clients. 0.5.0 has it too.
- **How it showed.** An alarm was printed, and cleared while the nodes restarted. Its window closed empty, and nothing more was printed of it.
- **Cause.** A client that resumes must forget its provisional rows, but the command's output did not show that it had resumed.
- **Fix.** It prints `resumed` when it loses a subscription that has given a revision.
- **Not chosen.** Printing the rows as `removed` would need a copy of each open window in the command, also of views that do not show their groups.
- **Cost.** Readers of `--json` meet one more type under `--emit all`, and must act on it to gain from the fix.
- **Test.** `tests/clients/test_watch_resumes.py`.
