# After a rolling upgrade, an idle table takes its rest for an outage

- **Found by** a model, testing real nodes.
- **How it showed.** A table with a retention had no record for twelve minutes on 0.5.1. Afterwards `time_confirmed` was false, and `erase` needed `before`.
- **Cause.** A resting clock of 0.5.1 logs no time, so the next leader sees a gap.
- **Options.** It is open, and none was built. That release logs its machines' boot times only for a clock that never rests, so a rest and a leap leave the same record. Taking the gap for a rest would let retention delete by a clock that nothing has confirmed. Asking the old leader fails whenever another old node has taken over, which has the same gap.
- **Left.** Call `confirm_time` after finalizing. Until then such a table keeps its records longer, and `erase` needs `before`.
