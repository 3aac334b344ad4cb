# A cursor over a subscription ended while the catalog was away

- **Found by** a model tester of the fixes.
- **How it showed.** `FETCH` gave 57P03, where the manual says that it pauses.
- **Cause.** The fix of drivers-20 checked rights at each fetch, and took a check that could not be made for a failed one.
- **Fix.** A subscription passes over such a check. It still makes its own before each delivery.
- **Cost.** None.
- **Test.** `RevocationTest.ASubscriptionsCursorOutlastsAnOutageOfTheCatalog`, which was written with the fix. The failure was seen on real processes.
