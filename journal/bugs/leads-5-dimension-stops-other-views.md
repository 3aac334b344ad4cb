# A small dimension without a majority stopped views that did not join it

- **Found by** a model, testing 0.5.0.
- **How it showed.** With two of six nodes dead, a view that joined nothing got no finals and could not be read.
- **Cause.** Every pull and survey waited for all the small dimensions of the table's views, and all sets shared their rounds.
- **Fix.** Sets share rounds only if they join the same dimensions, and only pulls and reads for views that join wait for dimensions. Reads say so in a flag that 0.5.0 never set, so leaders trust it only in layout 7.
  From layout 7 a read also names its dimensions. A leader logs new versions of those that it has fresh copies of, and leaves the others as they were logged, and out of its snapshots.
  The error of a view that does join the missing dimension still names the table's partitions.
- **Cost.** A table has one round of pulls for each combination of dimensions that its views join. That was not measured.
- **Two leads.** `subscribe/channel.cpp` and `export/frozen_windows.cpp` still ask leaders to wait for all small dimensions. [A patch](../patches/resumed-dimensions.patch) narrows the first, but its test passes without it too, so neither has been shown.
- **Test.** `tests/views/test_unreachable_dimension.py`.
