# An upsert that said "0 saved" had made its updates

- **Found by** a model, testing 0.5.0.
- **How it showed.** `22000` for one new row in frozen time, with 100 records updated. The retry added to them again.
- **Cause.** Only stored keys were checked beforehand, and `22000` was never turned into `40003`.
- **Fix.** New rows are checked too, and any error after a change is `40003`. See [truthful errors](../truthful-errors.md).
- **Cost.** Each upsert asks the table's clock. If that is out of reach and only `max_ahead` is at stake, it goes on after 2 s.
- **Test.** `test_a_client_that_does_as_errors_say_runs_a_write_once`, seen to fail on 0.5.0.
