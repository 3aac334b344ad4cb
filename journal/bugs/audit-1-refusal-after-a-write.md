# A refusal that followed a write left no audit row

- **Found by** a model, testing the fixes.
- **How it showed.** `INSERT INTO readings VALUES (1, now(), 1); SELECT * FROM salaries` was refused without a row, and a refused `DROP` was `failed`. 0.5.0 has `refused` for both.
- **Cause.** The error became `40003` before the log saw it.
- **Fix.** The log gets both errors, and knows a refusal by the first.
- **Cost.** Such a row has `42501`, though the client got `40003`. A change that is refused after it has begun stays `unknown`.
- **Test.** test_a_refusal_has_its_row_though_the_client_is_told_of_an_earlier_write, seen to fail without the fix.
