# After an outage, erased records were saved again

- **Found by** a model, testing the first fixes of erasure.
- **How it showed.** The cluster was off for over ten minutes. A backlog was loaded, erased and sent again, and the records of the outage's time were saved.
- **Cause.** Since the fix of [record-13](record-13-erasure-in-a-leap.md) a rule ends at the confirmed time, and an outage looks like a leap.
- **Fix.** While the time is in doubt, the rule also reaches past the keys' latest stored record that is not ahead of the clocks. A dimension's rows do not count, since future tariffs would confirm a true leap.
- **Cost.** One more search in that state. In a true leap, a stored record that lies ahead of the right time keeps the call's keys out until its time.
- **Test.** test_records_of_the_time_of_a_long_outage_stay_erased.
