# A view of 21 KB overflowed the stack of each node that read it

- **Found by** a model tester of access and limits.
- **How it showed.** Twenty `WITH` queries of 500 terms each were accepted. Reading the view, or saving it as a roll-up, gave SIGSEGV.
- **Cause.** Depth was limited only in the text, and the binder put the queries together into one expression 10,000 deep.
- **Fix.** Decoding an expression stops at 2,000 levels with `54001`, so none that is deeper comes out of the catalog or a message. A check after decoding
  would have left the decoder's own recursion. The binder tries each step as it inlines. What needs only a view's window reads only that, so such a view holds
  back no retention and stops no restore, and the list of views and `ALTER TABLE` pass over it.
- **Cost.** A stored view, or a query sent to another node, that is deeper than 2,000 levels and happened to fit the stack is refused too.
- **Test.** `Containment.AStoredViewThatIsTooDeepFailsAlone`, `test_a_view_is_refused_if_it_is_too_deep_once_its_steps_are_put_together`.
