# A view on a view kept a pin that it no longer needed

- **Found by** the simulation, in one seed of 1,500: seed 2214 of c1fb9c33. No release has it.
- **How it shows.** With `allowed_lateness = '0'`, a read of a stacked view failed with the internal code `40002`.
- **Cause.** Once a dimension had changed under it, a recomputation always gave its source its last pin. For windows that can no longer change it took no new one, and did not catch the loss of the old one.
- **Fix.** Such windows are read without a pin.
- **Test.** That seed passes on that commit with this fix alone. Later changes have shifted it, so only the simulation's refusal of unknown errors guards this. A cursor that outwaits the pin did not show it, since a descending read is sorted whole.
