# A plain count was late because a view in its pane set read a document

- **Found by** a model tester of the fix for [access-12](access-12-slow-view-stops-finals.md), which brought it in.
- **How it showed.** With documents of 3 KB and 36 analysts' scans, the count's finals took 6 to 12 s.
- **Cause.** The other view's `->>` took their set past its allowance, and so behind the queries, as in [finals-2](finals-2-regex-view-behind-queries.md).
- **Fix.** The same. The two still share a set: a call that cannot fail costs about as much as reading the record.
- **Cost.** None of its own.
- **Test.** The same.
