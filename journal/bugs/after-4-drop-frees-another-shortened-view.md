# Dropping one shortened view freed the records of another

- **Found by** a model tester of a fix of [beside-3](beside-3-dropped-view-holds-retention.md), which brought it. No release has it.
- **How it showed.** Views of 50 s and then of 60 s were shortened, and the second was dropped. The first's subscriber got `72000` and none of 24 finals. So it did if a shortened view took a dropped one's
  name in the same request.
- **Cause.** That fix took every view that was replaced before the hold for one that needs none, and knew views only by name.
- **Fix.** It is undone, since records that stay an hour too long do less harm.
- **Cost.** beside-3 is open again.
- **Test.** `ShortenedViewTest.ItsDropFreesNothingThatAViewShortenedBeforeItNeeds`, which was seen to fail first.
