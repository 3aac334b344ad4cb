# Faults found by rereading the manual's caveats

**A local program could pose as a node.** Without a secret, a peer was a node if it said so, which got round the users'
passwords. Requiring a secret once users exist would break `millrace up` followed by `CREATE USER`. A secret made by `init`
has no safe way to reach a node whose disk is empty. So a node asks the kernel, through `sock_diag`, which account owns the
other end, and takes only its own account for nodes: that account can read the data directory anyway. A dialler checks the
listener too, or a stranger on a dead node's port would be sent the log.

**A restore could give wrong finals.** It set the table's retention and waited for the cutoff to catch up. If retention had been
lengthened since it last cut, the cutoff never did, and views answered for windows that lacked records: counts such as 4 and 10
where 60 was right. The restore printed a warning. Now it sets the cutoff itself.

**Some passwords could be set but not used.** PostgreSQL's clients apply SASLprep before they hash, and we did not. GNU libidn
does it now.

**A restarted node could find its own name taken.** This showed as one failure of a cluster test. The witness was locked through the
descriptor that was also mapped, and a mapping outlives a killed process while another reads its `/proc` entry. In a small
imitation with such a reader, the lock was still held after `waitpid` in 12 of 60 kills, and in none of 60 with a descriptor of
its own.

**A quiet Kafka partition was passed after five seconds.** Its later records were then `late`, and the finals did not name it.
It now waits like any feed; `idle_after` is for those who choose otherwise.

**Reference tables could lock a node out.** Each was limited to 32 MiB, but not their sum, and the catalog travels as one
message of at most 256 MiB. With ten tables of 29 MB a backup failed, and a wiped node stayed `starting`. Sending the state in
pieces would lift the limit, but every node also holds and rewrites all of it, so a bound of 128 MiB is the honest answer.

**Kafka passwords** are encrypted under the cluster's secret, which is the only thing that all nodes have and no disk holds.
Only the secret items are, so that changing the secret breaks no other subscription. The tag covers the other items, or an
administrator of a restored copy could point the password at a broker of their own.

# Assumptions checked

## PostgreSQL's protocol

41 exchanges of raw messages went to PostgreSQL 15 and to Millrace, and the replies were compared. The start of a connection
was read against `backend_startup.c` and `pg_split_opts`.

| assumption | found |
|---|---|
| A password arrives as plain text | Wrong. psql's `\password` sends a SCRAM verifier, which we hashed again, locking the user out. Fixed |
| Cursors and portals are apart | Wrong. psycopg describes a cursor as a portal, so its named cursors failed. Describe now works; Execute on a cursor, and `FETCH` on a portal, still give `34000` |
| `options` splits at spaces | A backslash escapes one, and a dash in a name is an underscore. Fixed |
| A tag counts all of a portal's rows | Only those of the last Execute. Fixed |
| A `bpchar` parameter is text | Its trailing spaces do not count. Fixed |
| Encryption may be asked for repeatedly | Once for each kind. Fixed |
| Bytes sent before a TLS handshake must be refused; errors skip to Sync; `COPY` in both protocols, with failures and `\.`; empty queries; binary numerics, dates, intervals and jsonb | Held |

Left different: we let the unnamed statement outlive a simple query, and a finished command's portal be executed again. A few
malformed messages get another SQLSTATE. `infinity` is refused as a timestamp. `search_path` and `extra_float_digits` change nothing.

## librdkafka 2.0.2

| assumption | found |
|---|---|
| `rd_kafka_offsets_store` stores the offset as given, and only for assigned partitions; destroying a consumer closes it | Held (`rdkafka.h`) |
| The defaults are Kerberos, `latest` and `read_committed`; a consumer creates no topics | Held (`CONFIGURATION.md`) |
| It accepts a certificate for any host by default | Only before 2.0. We set the option either way |
| After an error in a fetch it asks for the same offset again | The source says that it goes on after a bad checksum, so a guard was written (9f6fbef). Then a bad checksum, bad gzip, bad zstd and an unknown codec, each alone and with a sound batch behind it, all stopped the partition without the guard. It was removed, and a test remains. Kafka's formats from before 0.11 were not tried |
| Deleted messages raise an error | Only a line in its log, which we now watch for |

Neither Debian nor conda-forge offered a broker, or Grafana. Kafka 4 dropped old request versions by which librdkafka detects
features (<https://github.com/confluentinc/librdkafka/issues/4948>), so that is the first thing to try on a real one.

## OpenSSL 3.0

| assumption | found |
|---|---|
| `--listen` takes only TLS 1.3, and HTTP 1.2 or later | Held, by `openssl s_client`. Under 1.2 the ciphers are OpenSSL's defaults, CBC included |
| Off loopback, all three ports refuse a login without TLS | Held, with psql, curl and `millrace status` on addresses that are not loopback's |
| A write that would block is repeated with the same arguments | As `SSL_write(3)` requires |
| A certificate that never expires is accepted | By libpq, curl and Python. Apple's limit of 825 days spares those whose `NotBefore` is before July 2019 (<https://support.apple.com/en-za/103769>), and ours is 1970. Not tried on a Mac |
| An operator's certificate lasts as long as the process | It may not. It is now read again when it changes |

## The package

The `.deb` was installed, upgraded in place and purged in a fresh Debian 12 chroot, and `systemd-analyze verify` passed its unit.
Its node ran as the package's user from `/etc/millrace/node.toml`, in a cluster with one from the bundle and one from the build.
It has not been started by systemd itself.

# The review before 0.3.0

**Reading found little, and comparing found more.** The new code of replication, partitions, the catalog, mergers, feeds, links and
the readers was read for faults. That found one, a value cut in the middle of a character. Guesses that were tried on a cluster
and proved wrong: that a plain view over `<table>_aside` would read the table, that one over `pg_stat_activity` would show
other users' queries, and that swapping two views' names would confuse a third. 13,000 random statements that create, alter, drop
and write inside transactions, from one session and from three, gave no internal error.

**Transactions were then sent at random to PostgreSQL 15 and to Millrace,** as query strings and as pipelines, and the tags, rows
and statuses compared. Three guards turned out to guard nothing: `SET TRANSACTION READ ONLY` in a query string, `BEGIN READ ONLY`
inside a block, and any read-only transaction after `RESET ALL`. `SET LOCAL` in a query string was ignored too. The cause of the
first and last was that settings belonged to `BEGIN`, while drafts belonged to either kind of transaction. Afterwards 1,500 histories of
14 turns agreed, apart from cursors, which were left out.

| left different | why |
|---|---|
| `now()` moves between the statements of a query string | Two `INSERT`s of one key at `now()` would otherwise become one record |
| `default_transaction_read_only` holds from the next statement of a string | In PostgreSQL the write after it goes ahead |
| `DECLARE` works outside a block, and a held cursor outlasts `ROLLBACK` | Subscribers rely on the first |
| A read-only transaction reports a missing relation before refusing the write | Both are errors |

| assumption | found |
|---|---|
| `SSL_want_read` after a failed `SSL_read_ex` means that more input is needed | Held, by `ssl3_read_n`, which clears the state once a record's bytes have come |
| `SSL_read_ex` takes no more than one record from its `BIO` | Held while `read_ahead` is off, as it is by default |
| librdkafka commits an offset's metadata, gives it back, and frees it with its list | Held for a commit with an explicit list, which ours is (<https://github.com/confluentinc/librdkafka/pull/2393>, <https://github.com/confluentinc/librdkafka/issues/4570>) |

A frame's structure was checked, but [not its values](bugs/K27-unchecked-values-in-frames.md).

### Intermittent failures

Repeated runs of the cluster tests, on a busy machine, failed twice by chance. Each cause was then reproduced by hand.

| failure | cause | mend |
|---|---|---|
| A partition had no majority after `recover --accept-loss` | The command did nothing: one survey that missed the only survivor ended its search | It looks on while no replica of a group answers, and then names the group |
| `init` found that a new node "holds data" | A closing test cluster freed one node's port while the others ran, and they gave their catalog to the next empty node there | Ports are freed when all the nodes are dead |
