# A leap of the clocks deleted saved windows

- **Found by** a model, testing 0.5.0.
- **How it showed.** With `idle_advance` and clocks a year ahead for 25 s, 13 of 118 saved windows were gone, though nobody wrote.
- **Cause.** The leap closed open windows, and the table that they were saved in took them for records that confirmed the time.
- **Fix.** A saver lets windows go only by the confirmed time of the table that has the records. That needs a finalized upgrade.
- **Cost.** One report from each roll-up every five minutes.
- **Test.** Rollups.TheWindowsThatALeapOfTheClocksClosesDoNotConfirmIt.
