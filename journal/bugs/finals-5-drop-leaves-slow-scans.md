# A dropped slow view was scanned for 45 s more

- **Found by** a model tester of the fix for [access-12](access-12-slow-view-stops-finals.md).
- **How it showed.** Its leaders stayed busy for 48 s.
- **Cause.** The work ends when a leader forgets the set's panes, and open ones are kept for 45 s unless another set's refresh says otherwise.
- **Fix.** A slow set that is being scanned is forgotten once it serves no view of the catalog, and no merger has asked for 2 s.
- **Cost.** None.
- **Test.** `test_a_slow_view_stops_no_others_finals`, whose nodes must turn idle.
