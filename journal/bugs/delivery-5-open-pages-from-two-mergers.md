# An open window's pages could come from two mergers in two orders

- **How it showed.** It was found by reading, and never seen.
- **Cause.** Pages are named by what they were computed from. An open window's rows came in the order of the merger's own group numbers, which its successor does not share.
- **Fix.** Its pages are in the order of their keys, as those of a closed window are.
- **Test.** `Pages.OfAnOpenWindowAreTheSameInWhateverOrderAMergerHasItsGroups`.
