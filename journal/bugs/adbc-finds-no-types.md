# ADBC could read nothing

- **Found by** a trial of 0.5.1 as a utility would use it.
- **How it showed.** ADBC's PostgreSQL driver failed on `SELECT 1` with `unknown type code 23`.
- **Cause.** The driver keeps the types that have a receive function, and tells them apart by its name. `pg_type.typreceive` was 0 for all but arrays.
- **Fix.** Every type has such a function in `pg_type` and `pg_proc`, and the driver's query is reworded to get its name.
- **Test.** `clients/test_adbc.py`, with the real driver.
