# After an upgrade, a plain view's columns held other columns' values

- **Found by** a model, testing 0.5.0.
- **How it showed.** `SELECT a.*, s.site FROM r_aside a ...` of 0.4.0 gave NULL for `site`. So did views of system views.
- **Cause.** The text is bound again at each read. Users' relations were narrowed to the columns that they had, but not the system's.
- **Fix.** `query/bind/former_columns.cpp` lists the columns of earlier releases, and a view records its release. One that has not is bound as of the latest release that gives its columns' number and types. A mark set by the conversion would have missed the clusters that 0.5.0 has converted already.
- **Cost.** An older view of a relation that has changed is bound up to three times.
- **Test.** FormerColumnsTest. test_no_column_moves_in_a_view_of_the_systems_relations guards the next change.
