# Under `ulimit -s unlimited`, a legal statement killed the node

- **Found by** a model reviewer of the code.
- **How it showed.** 250 nested subqueries gave `SIGSEGV`.
- **Cause.** Threads take their stack's size from that limit, and get 2 MiB if there is none. A low limit did the same to the event loop.
- **Fix.** A node sets 8 MiB for every thread that it starts, and runs its loop on one of them. Raising the limit would not do, since the hard one may be low too.
- **Cost.** One idle thread.
- **Test.** `test_the_limit_on_stacks_does_not_matter`.
