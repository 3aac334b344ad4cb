# After a clock's loss, a subscriber that resumed by cursor is sent all history (not a fault)

- **Found by** a model's reading of the code.
- **How it showed.** It was not run. A lost clock may have lost a restatement, so each subscriber gets the windows since it began again, and a cursor does not say when that was.
- **Cause.** A cursor says only that its holder may have any final up to some end. Each of those may have changed, so sending fewer could leave a wrong final with it.
  Windows that retention has taken end no such subscription.
- **Fix.** None. A cursor that held its subscriber's start would differ among subscribers at one place, which could then not share their messages. One that resumes with
  `from` as well as its cursor gets only the windows after that, which the manual now says.
- **Cost.** After such a loss, its new finals wait until it has read that history.
- **Test.** None.
