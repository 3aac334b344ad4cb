# A short query waited for another user's reports

- **Found by** a model, using the product as a newcomer would.
- **How it showed.** A query of 6 ms took 32 s beside 16 reports.
- **Fix.** [Users share the workers](../fair-shares-of-workers.md), and a query's first 20 ms have threads of their own.
- **Test.** `query/tests/job_queue_test.cpp`.
