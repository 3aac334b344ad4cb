# A record that differed in a moved field was a duplicate

**Found by** a model's review of the code.

**How it showed.** `1.250` was saved in the open column, and its field became an integer column. The same key with 1250 was then a duplicate. So was a record with `{}` in the open column, where the saved one had NULL.

**Cause.** A field whose load is not known is read in every way that a load could, and counts if those agree. A reading that the column rejected was left out, so the type chose the convention. A restatement of a restored record
chose likewise, and could store 1250 for 1.25 or the reverse. Apart from that, NULL and an empty object were compared as the same list of no fields.

**Fix.** The readings of a number must agree before the column's type is applied. NULL equals an object only if a field has moved.

A saved record does not say how its load read values. So the very text that was saved still counts as the same value, by the conventions of the load that sends it again, as it would if no column had been added.

**Cost.** None.

**Tests.** `test_a_field_is_not_read_by_the_only_convention_that_fits` and `test_an_empty_open_column_is_not_null`, which both failed before.
