# One new node in a cluster that was too old left no way back

- **Found by** starting the unreleased 0.6 on one node of a running 0.5.0, and of a 0.5.1 that was never finalized.
- **How it showed.** Beside 0.5.0 the node ran alone, and logged ten dropped messages a second. By then it had written its log in format 7, so 0.5.0 no longer opened its directory.
  Beside 0.5.1 it led the catalog after two seconds, and converted that to layout 7. Nobody had finalized, and the way back to 0.5.0 was gone.
- **Cause.** This release writes layout 7 from its first byte, and a node of 0.5.1 takes over any layout that it reads in a message from a holder of the secret. So even `millrace status --secret-file` did that.
- **Fix.** Before it writes anything, a node whose catalog is older than layout 7, or that has none, asks its peers which layout they write. It uses a request that passes between clusters, so they take nothing over. A command that has the secret asks too.
  If one writes an older layout, and none a newer, it exits and says what to do. After a full stop no peer answers, or only new ones do.
- **Not chosen.** A first try asked for the peer's name. 0.5.0 does not serve that request, and 0.5.1 took the layout over from it.
  The catalog's list of programs is stale after a full stop, and a new node shows layout 6 there too until it has converted.
- **What remains.** A node that cannot reach its running peers takes them for stopped. Releases before 0.5.0 cannot be asked.
- **Test.** `upgrade/test_older_clusters.py`, seen to fail without the fix.
