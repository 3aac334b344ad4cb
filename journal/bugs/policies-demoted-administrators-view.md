# A demoted administrator's view still showed all rows

**Found by** a tester who had not written the code, before any release had row policies. Without policies, the view's grants had outlasted its maker's rights in earlier releases too.

**Cause.** What an administrator made had no owner, and a plain view without one reads with every right. Nothing recorded who had made it.

**Fix.** From layout 8 on, an administrator owns the plain views that they make, or replace while those have no owner. Three rules keep what was right before:

- Dropping an owner who is an administrator leaves the view without one, and its grants go on. PostgreSQL would refuse the drop. Suspending them would break every report when a colleague leaves.
- A restore gives such a view to the cluster's administrator of the same name. For any other namesake its grants are suspended.
- Administrators' views do not count toward the room for other users' views.

Listing the administrator among the view's authors would have needed the same three, and `OWNER TO` could not have ended it.
Views of earlier releases stay without an owner, since their maker is not known.

**Tests.** `test_an_administrators_view_passes_on_less_once_they_are_demoted` and `test_a_restored_view_stays_its_administrators`.
