# A failing disk ended a subscription with `58030`

- **Found by** the simulation, in one seed.
- **How it showed.** A subscriber's events waited on a disk whose reads failed. The subscription ended with `58030`, which does not tell a client to resume. No answer was wrong.
- **Cause.** `Outbox::take_spooled()` passed on the disk's error as it was.
- **Fix.** It ends with `57P03`, as for any other fault, and says to resume from the last cursor. It cannot go on, since the events exist nowhere else.
- **Test.** Only the simulation, which accepts this one message in a wild run that is not yet healthy, and then checks the resumed subscription as any other.
