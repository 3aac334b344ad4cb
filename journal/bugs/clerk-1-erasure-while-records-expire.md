# The fault run expected an erasure in windows that had lost their records

- **How it showed.** After one `erase_meter`, `district_hours` and `district_days` kept 53 hours that the model lacked, also in a restore, and their followers got no change. Views that do not join were right.
- **Wrong guesses.** That a change of records had been labelled as a dimension's, which cannot be, since joining two changes keeps the label of records. Then that a new leader had joined the erased records with the wiring after its erasure.
- **Cause.** The fault was the model's. The hours that stayed were exactly those before `retained_from`, which the clerk learns only when it lengthens the retention again. Their records had expired, so they rightly stayed.
  The clerk had a guard against erasing at such a time, which was deleted with the settled totals. The roll-ups that do not join are grouped by the meter or stacked on that, so they lose its rows either way.
- **Fix.** The clerk does not erase a meter that has records which may be going. The old guard also spared meters with a share in the two days before, and those are now erased.
- **A second symptom, probably.** In one run the grid's cutoff never moved, so the clerk went on until the run gave up, and the subscribers stopped short. The cutoff moves only past records that expire, and the clerk had erased meter after meter while faults held retention back.
  Without faults, records expired within 41 s under the same stream of erasures, in six runs of six. The guard now keeps the records that are due.
- **Test.** test_a_meter_is_erased_while_records_expire_and_afterwards fails in the same way without the guard, and needs no fault.
