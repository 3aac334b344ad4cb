# After the upgrade, a stored view could abort every node at each start

- **Found by** a model tester of the operator's tools.
- **How it showed.** 0.1.0 had stored a view whose text has the word retention and is nested too deeply for today's parser. All nodes ended at each start,
  so it could not be dropped.
- **Cause.** The check for a roll-up that had lost its retention parsed the view's text, in a task that caught nothing.
- **Fix.** A text that does not parse declares no retention. The view runs by its stored plan. Plain views are the only other stored text that is parsed, and
  that is done for the statement that reads one.
- **Cost.** None.
- **Test.** DefinitionTest.AStoredViewWhoseTextNoLongerParsesIsStillRead, which aborts without the fix.
