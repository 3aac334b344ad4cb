# forms-4: hundreds of requests on a wide table passed `--memory`

- **Found by** a model tester.
- **How it showed.** On a table of 1,500 columns and a node of 256 MiB, 600 small CSV uploads at once took 845 MiB, 500 `COPY`s 693, and 400 Parquet exports 590.
- **Cause.** Batches took turns, but each request had built its readers, builders, plan and copies of the schema before it asked for one. A heap profile showed 1.4 MB for each request, in a dozen places, all proportional to the columns.
- **Fix.** A request with over 32 columns reserves 1 KiB for each before it builds anything, and keeps that until it ends. An upload waits after it has begun, so the watermark knows of it. A statement learns its width only by being bound, so one that must wait drops what it has bound, and is bound again.
  Reads and writes each have 8% of the memory, and borrow more while all pools hold under 40%. The same loads now peak at 185, 194 and 192 MiB, and all succeed. 253 of the exports had failed.
- **Not chosen.** Making each of those structures smaller, which would only have moved the number of requests that it takes.
- **Cost.** On 256 MiB, about 65 requests of 1,500 columns can be open at once. If that many are idle, another fails after 30 s.
- **Test.** `test_hundreds_of_requests_with_many_columns`. All three cases fail without the fix.
