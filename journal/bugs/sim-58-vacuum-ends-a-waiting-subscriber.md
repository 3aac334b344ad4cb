# VACUUM ended a subscriber that its own node had kept waiting

- **Found by** the simulation, in seed 2654 on `07c62cab`, a mild run with tiny pages.
- **How it showed.** "VACUUM has ended a subscriber that kept reading."
- **Cause.** Under `emit=changes`, a large window that was sent whole holds up the next restatement for 30 s. It did so twice in a row, and sending took 7 s in between. `VACUUM` waits a minute.
- **Fix.** Once `VACUUM` has waited for half of that, such windows hold up nothing until the subscriber has caught up.
- **Cost.** A large window may then come whole twice within 30 s.
- **Test.** That seed takes the same steps until then, and passes. There is no scripted test.
