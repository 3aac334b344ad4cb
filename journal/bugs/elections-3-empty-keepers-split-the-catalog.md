# The catalog split when empty keepers started before recover

- **Found by** a model tester of the fixes to recover.
- **How it showed.** Two keepers came back empty beside a stale one. The nodes kept two catalogs, status said Healthy, and a new table showed 299 rows of
  another.
- **Cause.** That of bugs/tools-28-empty-nodes-resume-unannounced.md: only a forced election recorded a loss.
- **Fix.** See there. bug-losses-2 has what is left.
- **Cost.** See there.
- **Test.** `test_retention_is_in_doubt_too_when_empty_nodes_resume_the_catalog`. The tester's script passes.
