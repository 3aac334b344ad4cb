# An erasure deleted other keys' invalid rows

- **Found by** a model, testing real nodes.
- **How it showed.** Meter 9's line had a field too many, and its district was 7. Erasing meter 7 took it, and a line of meter 8 that was cut at 1 MiB.
- **Cause.** Such a row keeps no key, so its text was searched, and any match counted.
- **Fix.** The call first counts such rows, and refuses unless it has `doubtful_rows`. Before finalizing, its node reads them itself. See [the decision](../nothing-on-a-guess.md).
- **Cost.** Each call asks every partition once more, and those read their invalid rows twice more.
- **Test.** `erasure/test_doubtful_rows.py`, and `Mentions.OnlyAnObjectThatGivesTheWholeKeyLeavesNoDoubt`.
