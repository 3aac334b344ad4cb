# A final changed when a later window spelt its key differently

- **Found by** a model tester of the views.
- **How it showed.** A final with `1.5` and `1 day` became `1.500` and `24:00:00`.
- **Cause.** A pane store has one group table for all its panes, which keeps one spelling for all time.
- **Fix.** A view with such a key gets one more state, the key's maximum. Among equal values that is the spelling which `GROUP BY` chooses, and it slides with
  the window. The assembler takes the key from it.
- **Cost.** Over 100 bytes a cell for keys that are jsonb, intervals or numerics without a scale. An alarm with such a key no longer drops the records below
  its threshold.
- **Test.** `test_a_final_keeps_the_spelling_of_its_own_records`.
