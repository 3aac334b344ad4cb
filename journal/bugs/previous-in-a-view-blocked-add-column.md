# A plain view with PREVIOUS blocked every ADD COLUMN

- **Found by** adding a dropped column's name again, on a table with an open column and every kind of view.
- **How it showed.** `ADD COLUMN` failed with `2BP01`, and said that the view read the open column, which it did not name.
- **Cause.** `PREVIOUS` is planned as a window that copies each column. The search for readers of an open field took that copy for a read of the whole column.
- **Fix.** The search follows the copy, so only a view that reads the field from it is in the way.
- **Test.** `solar_before` in `tests/sql/streams/definitions.sql`.
