# A node that could not tell accounts apart took any for a node

- **Found by** a review of the code before 0.3.0.
- **How it showed.** On a kernel with neither sock_diag nor /proc/net/tcp, a node without a secret logged a warning, and then took any local program for
  a node.
- **Cause.** The check of the peer's account was switched off when the node could not find its own.
- **Fix.** Such a node does not start, and says to give it a secret. Making up a secret for each account was weighed, and left: it is a second way of trust
  that hardly any machine would run.
- **Cost.** Such a sandbox needs --secret-file.
- **Test.** `test_a_node_that_cannot_tell_accounts_apart_needs_a_secret`, which hides both from the node, and was seen to fail first.
