# `OWNER TO` did not hand over a view that had ever been replaced

- **Found by** a model tester who had not written the code. Once its former owner was dropped, every grantee got `42501`.
- **Cause.** The right moved, and the view's `authors` stayed.
- **Fix.** From layout 9 the new owner takes their place, in a materialized view too. Until then such a handover gets `0A000`.
- **Test.** `ValidityTest.ANewOwnerTakesAViewOverWhole`.
