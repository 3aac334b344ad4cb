# A search path passed over a schema with a long name

- **Found by** a model that had not written schemas, reading the code and using them as two teams would.
- **How it showed.** A schema was created with a name of over 63 bytes, and the path gave the same name as a string. Statements then used the namesakes in `public`.
- **Cause.** SQL cuts a name to 63 bytes, and the path did not.
- **Fix.** It cuts them as PostgreSQL does.
- **Tests.** `sql/standard/schemas.sql`.
