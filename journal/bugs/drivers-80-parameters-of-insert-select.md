# A parameter of `INSERT ... SELECT` escaped the check of the repeated hour

- **Found by** a model tester of the clients and connectors. 0.3.0 has it too.
- **How it showed.** Six readings of the autumn night, sent as text to `INSERT INTO t SELECT $1, $2, $3`, gave four rows and no error. So did `to_timestamp(text, template)` in `VALUES`, with no zone set.
- **Cause.** Parameters were checked only if the statement had `VALUES`, and the result of a template was never noted as lacking a zone.
- **Fix.** A prepared statement names the parameters that it stores, which now include those that its `SELECT` lists as they are. One that is only compared is not checked. A template's result is noted by the same code as a cast's.
- **Cost.** Such input is refused, as it is in `VALUES`.
- **Test.** The cases "selected" and "execute selected" of `test_insert_refuses_a_local_time_that_comes_twice_or_never`, and two of `test_a_drivers_batch_without_a_zone_does_not_lose_a_pass`, all seen to fail.
