# Good tokens were refused

**Found by** a tester who had not written the code, before any release had single sign-on.

| how it showed | fix |
|---|---|
| A node that had been paused while the settings changed gave 401 for a token that fitted the new ones. It judged the token first, and confirmed its catalog afterwards | It catches up first if it is out of touch |
| A provider with a private authority needed a change of the system's store. libcurl reads no `SSL_CERT_FILE`, though the bundle sets that for Red Hat and SUSE | Every request without authorities of its own goes by that and `SSL_CERT_DIR`. So do those to S3, webhooks and schema registries |
| A token with a `kid` did not match a key without one | Ids are compared only if both have one |
| Two blanks after `Bearer`, which RFC 6750 allows | They are skipped |
| `ALTER SYSTEM SET oidc.audience = 'a', 'b'` set the one audience `a, b`, and so shut everybody out | A list is refused |

**Tests.** `test_a_node_that_was_paused_goes_by_the_new_settings`, `test_a_provider_with_https_a_path_and_a_nameless_key`, and one line each in two older tests of that file.
