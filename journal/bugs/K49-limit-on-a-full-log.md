# The limit on a full log was looser after any restart

- **Found by** a model's review of the tests.
- **How it showed.** The simulation's limit was raised after seeds failed.
- **Cause.** The old limit was wrong twice. A full log must take votes, members and the catalog's entries, and an old disk brings back its old log. The one fault
  among those seeds was [mended in the system](../simulation.md), and records get no more room than before. But the allowance for an old disk went to every node that restarted.
- **Fix.** Only a node that has been given an old disk has it. Essential changes are still counted over the whole cluster, so a node that wrote too many
  pages for them could hide behind the others.
- **Cost.** None.
- **Test.** `Deployment::check_log_sizes`; 600 seeds passed.
