# An EventSource on a quiet view could not resume

- **Found by** a model tester of the core, by reading; a test confirmed it.
- **How it showed.** An alarm with no row for longer than the retention left the browser with a cursor that retention had passed, so a reconnection got
  72000.
- **Cause.** Only a window, or the first progress, gave a new id.
- **Fix.** Progress gives one every 10 s. Lines of JSON are unchanged, since programs take any cursor there for a window's end; they can resume with
  final_through as from. **Not mended:** SQL has no progress, so such a subscriber must resume with since.
  Retention leaves no trace of whether the windows that it took had rows. An empty final now and then would renew the cursor, but would also wake a `subscribe() ... LIMIT 1` that
  waits for an alarm, so I left the error, which loses nothing.
- **Cost.** One line every 10 s.
- **Test.** `test_the_id_of_server_sent_events_keeps_up_while_no_window_has_rows`, which was seen to fail first.
  Deliveries.TheCursorOfAQuietViewsLastFinalOutlastsRetention is expected to fail.
