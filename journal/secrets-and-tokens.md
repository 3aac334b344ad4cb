# A certificate that says nothing about the secret, and tokens that can be revoked

## The problem

Up to 0.4.0 the authority's key was PBKDF2 of the secret. Anybody who could open a port got a certificate signed by it, and could test guesses at the secret at home, for 100,000 hashes each.
The right guess made them a node. A test showed it: `init` with the same text wrote the same key. A token was a SCRAM proof, so it could be revoked only with the password, and together with a backup it gave a lasting login.

## The secret

| option | |
|---|---|
| Take only checksummed, generated secrets for a new cluster | Built first. Nobody then picks a weak one by accident. But it refused the manual's own `openssl rand -hex 32`. Taking 64 hexadecimal digits too still left a backup's Kafka passwords unreadable, since those need a new cluster with the old secret. The check was removed, and the generator stayed |
| A random authority key in the catalog | A stolen disk would give the key away, and a new secret would not replace it |
| A password-authenticated key exchange between nodes | It is the only way to deny guesses to someone who records the traffic. OpenSSL's TLS 1.3 has none, and we would not write our own |
| **A salt in the catalog, and a pre-shared key between nodes** | |

The authority's key now comes from the secret and 32 random bytes that `init` draws. No login and no backup gets them. That alone would lock out an empty node, which has only the secret.
An earlier note concluded from this that whatever an empty node can check, a guesser can check too. That was wrong about who speaks first. With a pre-shared key the dialler proves itself before the node reveals anything,
so a stranger gets one guess for each connection. Until an empty node has the catalog, it shows certificates from a salt that it throws away.

Deriving the salted key takes one HMAC, so a node swaps its certificates in the turn in which it first has a catalog. A second PBKDF2 would have needed a worker, and the first client after `init` could have met the wrong certificate.

## What remains

- Someone who records a handshake between nodes, or gets a node to dial them, can test guesses. So can someone with a node's disk and a certificate, or with a backup that has a Kafka password. A generated secret has 256 bits.
- A cluster that was formed earlier keeps its unsalted authority. It cannot both keep its clients and stop confirming guesses. A client that trusts the old certificate accepts only a signature that the old public key verifies,
  and a guesser derives that key from the guess and verifies the same signature. Nor would a new authority help, since every copy of the old certificate still tests guesses at the same secret. Only a new secret does, and none is forced.

## Tokens

A token is now 32 random bytes, and the user's record keeps its SHA-256. A list of revoked proofs would have kept issuing free of the catalog, but a token with a verifier would still have given the password's key.
The price is that issuing is a change of the catalog, so a user can have only 1,000. Revoking raises a count in the user's record, which the fence treats like a new password. So it holds on a paused node too.
A revoked hash stays until the next issue, or a request that ended in `57P03` could not be repeated. A restore brings back no tokens, since some may have been revoked after the backup.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Certificates

With TLS on every link, OpenSSL took 7% of the nodes' CPU time (`perf`, three nodes under `bench grid --meters 2000000
--speed 5 --queries 60`, one run on a busy 32-core virtual machine). That leaves out the kernel's cost of smaller writes.
