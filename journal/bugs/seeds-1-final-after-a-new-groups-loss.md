# A subscriber got a window as `restated` and then as a final, though nothing was lost

- **Found by** the simulation: seed 4086681, one of 100,000. It has not been seen on real processes.
- **How it showed.** All nodes lost power and one its disk as the table was made, and more crashed soon after. A subscriber was sent its windows as `restated`, and then the last of them as a final.
- **Cause.** It was not traced to the end. A roll-up's groups had logged nothing before their founders rebooted, so they counted a loss. After a loss the watermark may step back, which sends windows in just that order.
- **Fix.** None was tried.
- **Cost.** None.
- **Test.** That seed, in `tests/simulation/test_failing_seeds.py`, an expected failure.

This is the state of 0.4.0. [Incarnations](../incarnations.md) have since ended it.
