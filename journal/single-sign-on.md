# Single sign-on

## The problem

A utility that tried 0.5.1 needed 400 local passwords for its operators, and named that among its blockers. RisingWave takes a provider's token as the password. The estimate was 800 lines, if a token could become an ordinary `Login`,
so that revocations, the audit log and backups apply unchanged. That held.

## The library

Only cjose was built with. The others were judged by their Debian 12 versions and what is known of their interfaces.

| Debian 12 has | |
|---|---|
| libjwt 1.10 | It takes keys as PEM, so we would convert JWKs ourselves. That is the delicate part |
| cpp-jwt 1.4 | Likewise |
| rhonabwy 1.1 | It does everything, and brings GnuTLS and an HTTP stack of its own |
| **cjose 0.6.2.1** | It reads JWKs, uses OpenSSL, and has had security updates in this release, since Apache's OpenID module rests on it |

cjose checks signatures and nothing else. In a trial of that version, it imports a token whose algorithm is `none` (but does not verify it), takes HS256 and symmetric keys, accepts RSA of 1,024 bits, does not tie ES384 to its curve, and lets the last of two equal names win.
So `oidc/jwt.cpp` judges the header first, and hands over only the public members of keys that it has vetted. cjose lacks EdDSA, so that is refused by name.

## Decisions

- **SQL asks members for the secret itself.** The server must choose a way before the client has shown anything, and SCRAM never reveals the token. PostgreSQL 18's `OAUTHBEARER` would be cleaner, but none of the tested clients speaks it.
  Asking everybody in the clear would send administrators' passwords over the wire. The price is that the question tells who is a member.
- **A SQL session ends with its token,** unlike with a password. Otherwise somebody who has left the company keeps a pooled connection for good.
- **`oidc_login` is an ordinary role, made when first named.** Making it at `--finalize` would have given a cluster without users its first one, and with that asked everybody to log in.
- **`oidc.audience` has no default.** Without it, a token for any other application of the same provider would do.
- **Keys are fetched beforehand, every 15 s.** Fetching only on demand would leave a node that has seen no token helpless once the provider is down, and would never notice a withdrawn key.
- **A node that cannot fetch borrows the keepers' keys.** In the catalog they would survive a restart of all nodes, but each rotation would be a change of it, and a restore would bring back withdrawn keys. On disk they could be months old.
- **The node redeems the console's code.** From the browser that would need the provider to allow each node's origin, and a looser content policy. Those requests have threads of their own, since strangers can cause them.
- **Signatures are checked on a worker, and accepted tokens are remembered** until the keys or settings change. HTTP sends the token with each request.

## Figures

`bench/sign_on.py` connects, logs in and runs `SELECT 1`, on loopback without TLS. These are the medians of three rounds of 300, in milliseconds, with the ways taking turns. They include the Python client, and the host was busy.

| | SQL | HTTP |
|---|---|---|
| Password | 8.8 to 9.4 | 0.82 to 1.04 |
| A token seen before | 1.7 to 2.0 | 0.79 to 1.03 |
| A new one, RS256 | 2.0 to 2.2 | 0.99 to 1.19 |
| A new one, ES256 | 2.1 to 2.4 | 1.10 to 1.31 |
| A new one of 30 kB | 3.1 to 3.5 | 1.8 to 2.2 |

So remembering a token saves 0.2 ms a request. A password is slow in SQL because the client stretches it. The fuzzer ran 1.5 million inputs without a finding; it does not see inside cjose, which is not instrumented.

## What went wrong

- The fault run first failed, since its checker took each expiry for an error that a fault had caused. It now checks both that a token works until its expiry and that it stops then, except while a node's clock is wrong.
- `millrace unlock --all` knew users by their passwords, so after a loss of the catalog it would have left all 400 locked. It now also takes the members of `oidc_login` that have no members themselves.

## What is left

- The whole-cluster simulation has no ports, and so no tokens. The fault run has a subscriber whose tokens last 4 s, under keys that keep changing.
- Only `oidc-provider` has been run, and over `https` a stand-in that publishes keys. No PgBouncer has passed a token on.
- A node that wakes from a long pause takes a withdrawn key until its next fetch has ended, which begins at once.
- `millrace unlock --all` cannot tell a role without members from a user, so it unlocks such a member of `oidc_login` too.
- If all nodes restart while the provider is down, no token works until it is back.
- Roles do not follow the provider's groups, and users are not created by their first login.
