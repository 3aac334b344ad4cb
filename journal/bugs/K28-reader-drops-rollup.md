# A reader could delete a roll-up's windows

- **Found by** a model tester of access, by reading.
- **How it showed.** The owner of a view could drop it after an administrator had given it a retention.
- **Cause.** DROP asked only for ownership.
- **Fix.** Dropping a view that has saved windows needs admin on its table, checked where the change is applied.
- **Cost.** None.
- **Test.** RevocationTest.AReaderCannotDropTheirViewOnceItIsARollup.
