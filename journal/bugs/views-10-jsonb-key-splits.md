# A view grouped by a jsonb value split 230 from 230.0

- **Found by** a model tester of the views.
- **How it showed.** 26 groups for 20 voltages, and `approx_count_distinct` gave 40 for 20.
- **Cause.** `mix_hashes` goes by a jsonb value's spelling. It chose a group's shard, a sketch's hash, and the part in `Aggregation::split`.
- **Fix.** Those use `mix_value_hashes`, as spilling queries did already. `mix_hashes` stays as it is, since it places stored records. Sketches are stored only
  in panes, whose format is 5, so none under the old hash is read.
  A look for the same mistake found it in `PARTITION BY` and `DISTINCT ON`, which sorted by spelling. They sort by `grouping_order`.
- **Cost.** Cached panes are computed again once. Windows that a roll-up has saved stay as they are.
- **Test.** `test_equal_json_values_are_one_group_on_every_shard`, `test_equal_json_values_are_one_partition`.
