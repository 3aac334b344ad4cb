# A suspended view's subscribers missed finals

- **Found by** the project's own list of known issues.
- **How it showed.** A view that was suspended for longer than its table's retention lost the records of finals that its subscribers were waiting for.
- **Cause.** Its merger left it out of what it reports to the clock, lest it keep the records for good.
- **Fix.** It holds them while it has subscribers, from the last final that they were given. `retention_held_by` then says that a view's finals are behind.
  That was not enough: one report from a moment without subscribers, as when one moves to another node, freed the records for good. Now a lower report takes back those of the last 20 s.
- **Cost.** Disk, for as long as the overload and the subscribers last.
- **Test.** SuspendedViews.KeepTheRecordsOfFinalsThatSubscribersWaitFor, and KeepThoseRecordsWhileASubscriberMovesToAnotherNode.
