# Resuming from an early cursor skipped finals that retention had removed

- **Found by** a model tester of the views.
- **How it showed.** A cursor from before the first watermark resumed without `72000`, three finals short.
- **Cause.** It was treated as a new subscription, since it could not say what had been gone from the start.
- **Fix.** A new subscription's cursor starts behind the windows that retention has cut into, and every cursor has a claim to all that follows it. Likewise a
  subscriber that missed a restatement gets `72000` if a window that it changed is gone.
- **Cost.** That last error also comes if the window had been cut into before the restatement, which cannot be told afterwards.
- **Test.** `Deliveries.ACursorFromBeforeTheFirstWatermarkSkipsNoFinal`, `Deliveries.ASubscriberThatMissedARestatementIsToldThatItsWindowIsGone`.
