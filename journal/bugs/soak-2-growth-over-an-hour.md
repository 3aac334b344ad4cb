# Memory and processor time grew over an hour (open)

Two soaks ran `bench mixed` for an hour on three nodes of 2 GiB, with 200 views, two views of rows, and 1% of the records up to two minutes late. The host was busy with other work. Both were right in every window that was checked.

| commit and seed | records a second | cores, early and late | memory of all nodes | descriptors |
|---|--:|---|---|---|
| With [the fix of soak-1](soak-1-history-dropped-for-good.md), seed 5, and a `PREVIOUS` view | 75,000 | 0.97, 1.05 | 2.7 to 3.1 GB | Flat |
| cdc2dfdb, seed 6 | 50,000 | 0.6, 1.1 | 1.7 to 4.0 GB | Flat |

- **Neither tested a short retention.** It was five minutes, but views that reach an hour back held it, so no record expired, and the disk grew.
- **A guess.** Those long windows fill for the whole hour, and mergers' history grows up to its allowance. Only a longer run would tell that from a leak, or from a change between the two commits.
