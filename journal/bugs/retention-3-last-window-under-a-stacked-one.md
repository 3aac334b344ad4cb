# A roll-up kept the window that ended with a stacked window

- **Found by** chance, while testing [erasures of expiring windows](../erasures-hold-saved-windows.md).
- **How it showed.** With a monthly view on a daily roll-up, the last day of a month outstayed the roll-up's retention until the next month was fixed. If the table got no more records, it stayed for ever.
- **Cause.** The saver lets go of the windows that end before the stacked window's end plus a microsecond. The clock rounded that down to a whole second, which left out the window that ends exactly there.
- **Fix.** The clock does not round that hold. Naming the source's next window instead would have left the bug in windows of under a second.
- **Test.** `Stacks.ASourcesLastWindowExpiresThoughTheTotalEndsWithIt`.
