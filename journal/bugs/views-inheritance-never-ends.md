# A widened set never finished copying its panes

- **Found by** the simulation, once it doubled shards under faults and made copies of several messages.
- **How it showed.** A view had no finals for as long as its former shard kept its former parts, up to 30 s, while two nodes exchanged copies without a pause.
- **Cause.** A part is held anew when the table gains shards. If it was widened soon afterwards, the replica had two former parts of one name, and answered with whichever had less left to send. Each answer made the heir drop what it had of the other. That needs a part of over 16 MiB.
- **Fix.** A replica offers only the newest.
- **Test.** `Widths.HeirsAreOfferedOnlyTheLastOfTwoFormerParts`.
