# A transform's cast is refused after the upgrade, and cannot be changed until it is finalized

- **Found by** a model, reading the changelog.
- **How it shows.** 0.5.0 saved `01/25/2026 10:00` by a cast. After the upgrade, each such message is `invalid`, and a new transform is refused until `--finalize`.
- **Cause.** Both refusals are meant, but the changelog did not say what to do first.
- **What was done.** It now gives the step to take before upgrading. With `to_timestamp` and a template, both releases saved the same time, in a run by hand.
