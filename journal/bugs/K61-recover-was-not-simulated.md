# The simulation never accepted a loss

- **Found by** a model's review of what the simulation cannot show.
- **How it showed.** `recover` was tried only in directed tests.
- **Cause.** It lived in the command line's layer, and the simulation's model cannot tell which records a loss may take.
- **Fix.** `recover` is now in `src/node`, and some runs [end with a loss](../../docs/internals/testing.md#the-simulation) that has a small check of its own. The first 200 seeds showed the
  clock that forgets a restatement, which a tester had just found, and the next 1,100 [another bug](loss-1-empty-node-taken-for-given-up.md). The loss comes after the other faults, not among them, and never with retention. The model of the rule still has no losses.
- **Cost.** A few percent more time for the seeds.
- **Test.** `tests/simulation/simulate.py`, which fails unless some seed reaches `losses_accepted` and `records_given_up`.
