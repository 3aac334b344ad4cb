# `millrace up` missed an interrupt just after it said that it was up

- **Found by** a run of the tests on a busy machine
- **How it showed.** A test sent SIGINT on reading that line, and waited for ever.
- **Cause.** The handler was installed after the line was printed. A program that a script starts in the background ignores SIGINT until then.
- **Fix.** It is installed first.
- **Cost.** None.
- **Test.** test_up_refuses_other_ports_than_its_cluster_has holds it only as a race.
