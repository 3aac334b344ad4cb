# The check of a longer retention excused records by the slowest clock

- **Found by** a model's review of the tests.
- **How it showed.** The check was relaxed twice after seeds failed, and only 14 of 48 failures were traced.
- **Cause.** The first check was wrong: a leader whose time is behind rightly saves an old record under the short retention, which may then delete it.
  But its replacement said nothing more about such a record, nor about any other that the short retention had taken.
- **Fix.** A second check needs no clock: whatever a query shows once `ALTER` has returned must still be there when the retention is next shortened.
  It found no fault of the system. The other 34 failures were not traced, since their seeds no longer repeat.
- **Cost.** None.
- **Test.** `RetentionChanger`. Of seeds 0 to 3,599, those with a retention passed, and in 340 the new check held records that the old one had not.
