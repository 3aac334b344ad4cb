# On slow links a large reference table cannot be saved, and each try causes elections (open)

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** With links of 100 Mbit/s, an `INSERT` of 26 MB ended in `57P03` eight times of eight. Four tries caused 88 elections, and writes of records waited up to 4.6 s. At 300 Mbit/s it is saved.
- **Cause.** The table is one entry, which travels in one message with the heartbeats behind it. A peer counts as heard only when a message is whole, and is given up after a second.
- **Fix.** None was built. The network would have to report bytes that are still arriving to three detectors of silence: those of peers, groups and calls. Or entries would have to be
  sent in parts. Both change how every failure is noticed.
- **Cost.** None.
- **Test.** `test_an_entry_that_takes_seconds_on_a_link_deposes_nobody` is expected to fail.
- **Since 0.5.0** it is saved at that speed, and only much slower links still cause elections: see [large changes in pieces](../large-changes-in-pieces.md).
