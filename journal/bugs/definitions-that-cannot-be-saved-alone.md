# Two migrations failed obscurely inside a transaction

- **Found by** a model, testing transactions. 0.5.0 has it too.
- **How it showed.** The first record under a new view that joins a new dimension gave `XX000`. A write after new retentions for a table and its roll-up made `COMMIT` give `40001` every time.
- **Cause.** A write commits its table's definition first. Nothing checked that this part names only what it creates, or that the rest still fits afterwards.
- **Fix.** Both are checked before anything is saved, and the write is refused with the advice to commit first. Leaving the view for the commit was rejected, since retention could delete records before the roll-up exists.
- **Test.** `test_a_write_is_refused_if_its_tables_definition_cannot_be_saved_alone`, seen to fail without the fix.
