# Only a generated secret is taken

## The problem

Whoever records a handshake can test guesses at the secret ([K30](secrets-and-tokens.md#what-remains)). An earlier check for generated secrets was removed, since it left a backup's passwords unreadable and gave running clusters no way over.

## The way over

A node with `--old-secret-file` takes both secrets until the upgrade is finalized, so one round of restarts changes it, and that can be the round that upgrades. Finalizing is the switch: links by the old secret close, the new authority is shown, and the stored passwords are encrypted anew.

| question | chosen | not chosen |
|---|---|---|
| Which key does a dialler mean? | It sends a fingerprint by ALPN, which 0.5.1 ignores. None means the old key | Another name for the key would fail every first dial to 0.5.1, also in upgrades that change no secret |
| Which key does a node dial with? | The new one, and the old one after a failed handshake | A fixed choice needs three rounds of restarts |
| Who checks before finalizing? | The node that gets the request asks all nodes | A check in the command would be skipped by 0.5.1's command, and every node would then stop |
| When are passwords encrypted anew? | After finalizing, by one change that swaps exact bytes. It also covers those that a restore brings | Before it, nodes with only the old secret could not read them |

Two nodes with different new secrets still link by the old one, and finalizing would part them. So the check also compares their fingerprints.

## Unsalted authorities

A cluster from before 0.5.0 has no salt, and cannot get one before finalizing without changing the authority of whichever node restarts next. It needs none once its secret has 256 random bits.
So it must have a secret from `millrace secret`, and not just 64 digits. That command is younger than the cluster, so the secret has been changed, and the old certificates confirm guesses only at one that no longer works.

## What remains

Nobody can tell 64 random digits from the hash of a word. Backups from before the change still have passwords under the old secret.
