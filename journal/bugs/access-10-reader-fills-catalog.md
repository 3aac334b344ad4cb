# A reader's views made the catalog too large to send

- **Found by** a model tester of access.
- **How it showed.** After 1,100 views of 254 KiB, feed, status and backup failed.
- **Cause.** Nothing limited the views together.
- **Fix.** They can take 64 MiB, and those of users who are no administrators 32 MiB, checked where a change is applied.
- **Cost.** That limit, and a pass over the views for each change to them.
- **Test.** DefinitionTest.ReadersViewsLeaveRoomForAnAdministrators.
