# Changes of a dimension took a merger past `--memory`

- **Found by** a model that was tracing [joins-5](joins-5-reads-fail-amid-changes.md). 0.5.0 has it too.
- **How it showed.** With a view of 100,000 groups, reads of its open windows and 20 backdated changes a second, mergers reached 179 to 207 MiB of 160.
- **Cause.** A heap profile had 96 MB in rewritten panes. Between two restatements a merger keeps up to 64 versions of its panes, to tell subscribers which rows have changed. It counted only the first, since a late record adds just a small pane.
  But a change that empties a group rewrites whole panes, so each version had its own.
- **Fix.** Each version is charged for the panes that the next one lacks. If the views' memory is short and versions take a quarter of it, they are dropped, as they already were at 64. That load now peaks at 122 to 133 MiB.
- **Cost.** After such a drop, subscribers' nodes read the changed windows whole.
- **Test.** `test_many_changes_of_a_dimension_under_a_large_view`, seen to fail.
