# retry-a-1: `millrace schema` takes cubic time for a role with many members and grants

A model tester found it while trying the change by which the command runs its own script. With 125, 250 and 500 of each it used 0.7, 4.7 and 35 s of CPU. It took 1.8 s at 500 before that change.

**Cause.** There were two. Each statement of the rehearsal called `inherit_rights`, for all members and rights. And the comparison asked for each user and view whether the view's owners may read it, which looks at every user.
The first was found by reading, and mending it alone left 34 s at 500 grants on views. A profile showed the second.

**Fix.** The script prints memberships after all grants, and a change of the catalog works out anew only the users whose roles it has touched. The comparison asks once for all readers of a relation.

| members, and grants on views | before | the first fix | both |
|---|---|---|---|
| 125 | 1.0 s | 0.4 s | 0.3 s |
| 250 | 6.5 s | 3.7 s | 1.5 s |
| 500 | not run | 34 s | 5.3 s |

These are single runs of processor time on a busy machine. The cost now grows with members times grants, as the rights themselves do. In a cluster with row policies, the comparison still looks at every user for each reader of a plain view.

**Test.** `test_a_role_gets_its_members_after_its_grants` holds the order. No test is timed.
