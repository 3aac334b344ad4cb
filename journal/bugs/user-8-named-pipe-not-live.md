# A live feed through a named pipe closed no window

- **Found by** a model tester acting as a user.
- **How it showed.** Records were saved, and no final came.
- **Cause.** Only the name - counted as live.
- **Fix.** Any single input that is no regular file is live, except a process substitution, which is how compressed history is loaded.
- **Cost.** History through a named pipe needs --hold.
- **Test.** test_a_named_pipe_is_live.
