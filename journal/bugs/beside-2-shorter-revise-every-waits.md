# A roll-up's shorter revise_every was heeded late

- **Found by** a model tester of the fixes
- **How it showed.** Changed from an hour to a second, a view without panes had no revision in 40 s. With panes the first came after 20 s.
- **Cause.** `Channel::revise_here` slept the old period out, and a merger only brought the next revision forward to within 20 s.
- **Fix.** A change of the catalog wakes the former, and a merger makes a view's revision due when it is given a shorter period.
- **Cost.** None.
- **Test.** `test_a_subscriber_gets_revisions_by_a_rollups_new_period`, which was seen to fail first, with panes and without.
