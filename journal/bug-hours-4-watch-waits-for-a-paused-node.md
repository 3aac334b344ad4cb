# millrace watch waits longer for a paused node (open)

- **Found by** a model tester of the fixes
- **How it showed.** With its node paused in the middle of a large final, that came after 6 to 8 s, against 2 to 4 s before the fix of drivers-48.
- **Cause.** A client sits out 5 s of silence during a transfer. A load asks another node whether the peer is lost, and by the code `watch` does not.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** None yet.
