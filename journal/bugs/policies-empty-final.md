# An empty final told of hidden rows

**Found by** a model's review of its own code, before any release had row policies.

**How it showed.** A window without rows sends no final, but one whose rows a subscriber's filter drops does. So a restricted subscriber of an alarm learnt when other districts' alarms had rung.

**Fix.** Such finals are left out on all three ports, by the rule that `subscribe()` with a `WHERE` already had. [It has since moved](tenants-3-cursor-ages-under-a-policy.md) into the sender.

**Cost.** The subscriber's cursor ages as that of a quiet view does.

**Test.** `test_a_window_of_only_hidden_rows_sends_nothing`.
