# A group that empty nodes resumed lost records, and its views kept them

- **Found by** a model tester of the operator's tools.
- **How it showed.** A partition lost two or three disks, and the nodes came back empty before `recover` was run. The table had 117 records, a view 150, a roll-up
  272 and a subscriber 300. `recover` found nothing to do.
- **Cause.** All the voters are a quorum whatever their disks, and only `recover` announced a loss.
- **Fix.** A trial's votes say which logs are empty. If most are, and are not the disks that the group knew, a partition's candidate tells the table's clock before it
  stands. The group then records a loss, so a clock restates and the catalog resumes as after `recover`. Making the group wait for `recover` would be plainer, but
  a new group whose founders have rebooted looks the same: 26 of 1,500 simulated seeds have such an election, and none loses more than one disk.
- **Cost.** That election needs the table's clock. A false alarm restates windows with the same rows. Clocks did not wait for the catalog here as they do under
  `recover`: see [recovery-5](recovery-5-clock-deletes-before-the-catalog.md).
- **Test.** test_views_follow_a_partition_that_empty_nodes_have_resumed and test_retention_is_in_doubt_too_when_empty_nodes_resume_the_catalog, which failed before.
