# An `erase` has not succeeded a minute after heavy faults

- **Found by** the simulation, in seeds 200353 and 203348, of the 4,000 from 200000 that ran on the code of the release.
- **How it shows.** Both have wild faults, moves and stacked roll-ups. In the first, a call waited its whole minute for a total to be saved, and then erased nothing and said so. In the second, no call returned in the minute after the healing.
- **Cause.** In the first seed, the wait for [settled totals](../settled-totals.md), which allowed one minute, as the simulation does. The second seed's cause was never found.
- **Fix.** [Totals follow their sources](../totals-follow-their-sources.md), and that wait is gone. An erasure still waits for a saver if `before` cuts a window that must be computed from another roll-up.
- **Test.** Both seeds pass, but any change shifts a seed's schedule, so that shows little. The simulation still gives every erasure 60 s after the healing. `Stacks.AnErasureLowersATotalThatStillLacksAChange` has the first seed's case.
