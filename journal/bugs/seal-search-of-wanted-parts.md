# A leader that was behind spent a quarter of its loop on one search

- **Found by** a profile of an overloaded node under 1,200 views.
- **How it showed.** The further a leader's scans were behind, the busier its event loop was.
- **Cause.** To see whether a waiting scan was still wanted, it searched lists of parts, in time that grew with the square of their number.
- **Fix.** That search is gone (`window/source`).
- **Test.** None but the profile, since the fault was only one of time.
