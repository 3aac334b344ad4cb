# A shard that missed the news of a widening held up finals for 5 s

- **Found by** the simulation, in one seed with mild faults.
- **How it showed.** One link was cut, between the first shard's merger and another. A set was widened, and its view got no final for over 5 s.
- **Cause.** `LayoutChanged` is a one-way message, which takes no detour. The other merger went on saying that the view lived elsewhere until it next asked for the layout.
- **Fix.** A merger asks at once when a node comes to follow a view with another spread for the third time. That covers every way of missing the message.
- **Left.** A read of a view that nobody follows may still wait those 5 s.
- **Test.** `Widths.FinalsGoOnThoughAShardMissesTheNewsOfAWidening` in `src/window/tests`. Without the fix its finals are 3.5 s late, and it allows 2 s.
