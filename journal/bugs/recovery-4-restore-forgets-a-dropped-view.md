# A restore deleted what was being kept for a view that 0.2.0 had dropped

- **Found by** a model developer, reading the fix for [K8](K8-upgrade-drops-kept-records.md).
- **How it showed.** A table kept records past its retention since its upgrade. Backed up and restored, it lost them within a minute.
- **Cause.** The hold is in the clock, and a backup has only the watermark and cutoff of that.
- **Fix.** The manifest has the length of the hold. A restore gives it to the new clock while the retention is in doubt, so nothing goes in between. Any table now ends such a hold
  when its retention changes, since a restored one does not look old.
- **Cost.** One more call to the clock when a retention changes. A backup that 0.2.0 made does not know of the hold, so its restore goes by the retention.
- **Test.** DroppedViews.ARestoreKeepsTheirRecordsUntilTheRetentionIsChanged, which failed without the fix.
