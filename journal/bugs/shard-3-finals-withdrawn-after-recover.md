# Finals that were made just after `recover` returned were withdrawn and sent again

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** Each window came as `final`, as `restated` with no rows, and as `final` again, in 166 of 176 subscriptions.
- **Cause.** That of [lone-3](lone-3-first-view-withdraws-its-finals.md): the loss was still being applied.
- **Fix.** As there. The tester's script then passed four rounds of four. Finals that are made before `recover` returns can still be withdrawn so.
- **Cost.** As there.
- **Test.** As there.
