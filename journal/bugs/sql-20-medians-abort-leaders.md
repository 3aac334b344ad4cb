# A query of medians aborted one leader after another

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** With `--memory 256GiB`, `percentile_cont` over 12 million records ended the partition's leader, and then its successor.
- **Cause.** A partial aggregate was sent only when it had a tenth of the operator's memory, which was more than a message holds. See also
  [access-6](access-6-large-request-aborts.md).
- **Fix.** That fix alone would refuse an ordinary query on a large node. So a partial aggregate is also sent when it reaches half of a message's limit.
- **Cost.** On nodes with over about 35 GiB of `--memory`, very large groupings are merged in more pieces.
- **Test.** `test_a_partial_aggregate_never_outgrows_a_message`.
