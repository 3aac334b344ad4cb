# Stalls that were seen once, on machines that are gone

- **Found by** benchmark runs of 0.3.0 and before: see [overload](overload.md), [scale](scale.md), [losing a zone](losing-a-zone.md) and [large views](large-views.md).
- **Tried** once each, with three nodes on one core, the load on another, and 600 views unless said. Compilers shared those cores, at a load of 30 to 70 on 32, so trust factors of two.
  Most are cases of `bench/overload.py --peak 1500000`. Finals are timed from the watermark. Every answer was right.

| id | what was run | result | repeats? |
|---|---|---|---|
| K20, K21 | `burst-10`: 15M records a second offered | 1.9M saved, and never 1.3 s without an acknowledgement. Finals took 2.7 s at the median, and did not fall further behind. The last request waited 33 s, which is the backlog over the rate | No |
| K20, K21 | 1.5 times the peak for 100 s, with 60 views and 512 MiB | Finals within 3.0 s, and the core full | No |
| K32 | `hold`, of 15 minutes | Finals within 4.0 s | No |
| K32 | `resend`, of 100 s | Finals within 2.7 s | No |
| K33, K35 | `burst-10` | The worst final took 5.8 s | Yes |
| K33, K35 | `outage`, of 15 minutes | The worst final took 8.5 s, and live feeds waited 2.9 s | Yes |
| K34, K39, K44 | 24 nodes on three cores, 50,000 records a second and 100 views. One node, not a zone, is cut off for 8 s | Finals within 2.1 s of due, though none fell due at the start or in the cut. Acknowledgements took 0.4 to 0.9 s at the 99th percentile, and 2.9 s at the start | Too small and busy to tell |
| K37 | `--meter-view` with 5M meters and 60 views | Its final took 5.3 s. The others' took 1.2 s | Yes |
| K41 | An outage of 8 minutes with 600 MiB | Drained at 0.77M a second, against 1.2M with 4 GiB. Live feeds waited 6.0 s, and finals 3.7 s | Yes |
| K42 | `tight`, with 300 MiB | Between 0.3M and 1.1M a second, and finals within 2.3 s. The largest node reached 316 MiB | Yes |
| K43 | `burst-4-death` | 2.2 s without an acknowledgement, and a final of 5.9 s | Yes |

- **Cause.** In those that repeat, the nodes had no processor to spare, or one final had millions of rows. A final's work grows with its rows and with the windows that close together, and neither has a bound.
- **Fix.** None. Slowing feeds once finals are 0.75 s late, and not 1.5 s, was tried side by side: the worst final went from 9.1 s to 6.8 in the burst, and from 6.0 s to 8.6 in the outage.
  That is within the noise and still over 5 s, so it was left out.
- **Cost.** None.
- **Test.** test_the_last_of_many_finals_is_on_time is expected to fail. With 6,000 windows it passes in under a second. The others depend on a machine's speed, and have none.
