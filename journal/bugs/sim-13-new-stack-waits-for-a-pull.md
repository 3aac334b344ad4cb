# A new view on a joining roll-up waited four seconds for its first finals (open)

- **Found by** the simulation, in one of 3,600 seeds.
- **How it showed.** A node restarted at 4.6 s, and the view was created at 7.0 s. Its first finals came at 11.1 s, and it had not caught up at 12.2 s, a second after a link was cut.
- **Cause,** in part. At 11.1 s its source's saver failed too, since neither partition had answered, though no fault was under way and the table could be read. So both seem to have waited out the 4 s of a pull that joins dimensions.
  Why the pulls got no answer is not known. Another joining roll-up was created at 7.5 s. The fix of [joins-4](joins-4-read-has-half-a-change.md) changed those pulls, and has not been ruled out.
- **Test.** Seed 2690, expected to fail.
