# A clear 03:00 was set aside with its meter's repeated hour

- **Found by** a model, testing the fixes to Kafka's local times.
- **How it showed.** One repeated message made a meter's hour invalid, and also its reading of 03:00.
- **Cause.** The hour includes its end, which comes twice in files of interval ends, and a flawed series was refused whole.
- **Fix.** A series' only 03:00 is the ordinary one if its times have gone back before it, as the clocks do. After a single pass it is still refused, since it may end that pass's last interval.
- **Cost.** None.
- **Test.** `RepeatedHour.ItsEndIsClearIfTheClocksHaveGoneBackBeforeIt`.
