# Slow seeds were called hung

- **Found by** CI, on a machine that was about 1.8 times slower than usual.
- **How it showed.** Seven of 3,600 seeds failed with "it hung". All had passed on the same commit elsewhere, and a seed's run does not depend on the machine.
- **Cause.** A batch of 25 seeds had 600 s by the time of day. But the simulation yields to the sanitizers' build, so the first batches got little processor time.
- **Fix.** The 600 s are now processor time, which on an idle machine is the same limit. A batch that waits without working is ended after 2,400 s.
- **Test.** `test_a_seed_hangs_by_processor_time` in `tests/simulation/test_simulate.py`.
