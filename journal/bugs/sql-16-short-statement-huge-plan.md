# A short statement made a huge plan

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** 25 WITH queries without columns, each the union of the last with itself, took a node past 1,500 MiB. An array of 100,000 patterns
  took 740.
- **Cause.** A copied plan was counted by its expressions' nodes alone, and a pattern as one node.
- **Fix.** Copies also count their steps, columns and long constants, and a regular expression counts as 200 nodes. Too many give 54001.
- **Cost.** A statement can have about 4,900 regular expressions.
- **Test.** `test_with_queries_that_double_at_each_level` and `test_an_array_of_many_patterns`.
