# `DROP ... IF EXISTS` of something long gone failed or waited while nodes were down

- **Found by** a model tester of the fix of [core-40](core-40-repeated-drop-does-not-wait.md), which brought it. No release has it.
- **How it showed.** With two of five nodes down, naming a dropped table again ended in `57P03` after 8 s. With one down, `DROP USER` of a name that never was took 2 s.
- **Cause.** Only the node that made a drop knew that it was complete, and a missing user was waited for whether or not it was remembered.
- **Fix.** That node tells all the others, and only a remembered name waits.
- **Cost.** As for core-40.
- **Test.** `test_a_removal_that_is_repeated_waits_again` names a finished drop on another node.
