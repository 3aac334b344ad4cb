# Paused nodes vanished without a word

- **Found by** the tests of 0.5.0, three times. They did not yet print a node's exit status, so the cause below is likely, and not proven for those three.
- **How it showed.** A node that a test had paused was gone when the test resumed it. Its log said nothing.
- **Cause.** The harness. Nodes shared the tests' process group. When the shell that started a background job exits while a member of the job is stopped, the kernel sends `SIGHUP` to them all.
  A model tester lost two paused nodes so. With the harness alone, a paused node ended with status -1 as its shell exited.
- **Fix.** Each node has a session of its own, and it then outlives that experiment.
- **Cost.** None.
- **Test.** None in the project, since the product is unchanged.
