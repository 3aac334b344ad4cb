# The simulation's epilogue took expired rows for saved

- **Found by** the simulation, in one of 600 seeds.
- **How it showed.** A roll-up's window was empty, and the check wanted two records in it.
- **Cause.** The check was wrong. A `VACUUM` had taken 193 simulated seconds, so retention's edge had overtaken the run's event time. The epilogue's `INSERT` had its rows set aside, which it takes for an answer, and it noted them as saved.
- **Fix.** It notes rows as saved only if retention cannot have refused them. Others count as they would after a lost answer.
- **Test.** That seed passes with the new check.
