# The simulation did not expect a lake to refuse a dropped column's name

- **Found by** the simulation, in seeds 200724 and 200913 on `e3b4b4df`. The check was wrong, and the product right.
- **How it showed.** `ALTER TABLE readings ADD COLUMN IF NOT EXISTS added1 time` failed with `2BP01`, which no fault explains.
- **Cause.** The administrator adds and drops three columns at random, and a table with a lake had just begun to [refuse a dropped column's name](lake-mixed-a-dropped-column-with-a-new-one.md).
- **Fix.** That statement may fail with `2BP01` if the seed has a lake and a `DROP COLUMN` of the same name was sent before the answer. Any other such refusal still fails the run.
- **Test.** Both seeds keep their schedules, and pass.
