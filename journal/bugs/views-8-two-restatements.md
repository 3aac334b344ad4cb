# With two restatements at once, a subscriber kept a wrong final

- **Found by** a model tester of the views.
- **How it showed.** A view without panes published a count of 1 while a restatement waited behind another. It became 3, and no `restated` came.
- **Cause.** A restatement replaces only the finals from before it was issued, since mergers hold back later ones. A recomputation noticed only a restatement
  that a partition had begun.
- **Fix.** `held_by` names the windows that an unfinished restatement may change and will not resend. Mergers do not pass over them, and a recomputation waits.
  It also drops its panes when the watermark has moved, since those that it pulled while they were open may lack records.
- **Cost.** Reading such a window fails with `57P03` after 8 s, as it does during its restatement.
- **Test.** `Deliveries.AWindowWithoutPanesWaitsForARestatementThatWaitsForAnother`.
- **The tester's script** counted on a restatement of 48,000 records taking a second. Since the fix of views-5 it is over too soon, and the script says that it missed its
  trigger. With 200 times the records, and nothing else changed, the two overlap again and it passes.
- **That script still fails now and then,** because it waits only 20 s. If the window is restated with one of the second call's two records, the count of 3 comes 30 s later, since a window
  [comes whole at most that often](../../docs/guide/views.md). That is within the promised 60 s. With a longer wait, eight runs each of 0.5.0 and 68153696 all ended with 3, and one of each took the 30 s.
