# A roll-up's shorter revise_every is heeded late (open)

- **Found by** a model tester of the fixes
- **How it showed.** Changed from an hour to a second, a view without panes had no revision in 40 s. With panes the first came after 20 s.
- **Cause.** `Channel::revise_here` sleeps the old period out.
- **Fix.** Not tried. A change of the view should wake it.
- **Cost.** None.
- **Test.** None yet.
