# Reference tables got past their limits

- **Found by** a model's review of the code.
- **How it showed.** Ten transactions of 30 MB each all committed, and then backups and joins failed. ADD COLUMN skipped the limits.
- **Cause.** The limit was checked against the catalog that a statement saw.
- **Fix.** It is checked where a transaction is applied, and only growth is refused. The memory of a table's rows depends on how a node came by them, so it
  cannot decide a replicated change: a table stores its size, and a transaction brings the sizes of older ones. A restore is not held to the limit, so that every
  backup can be restored.
- **Cost.** Fields in layout 3.
- **Test.** DefinitionTest.TransactionsTogetherStayWithinTheLimitOfReferenceTables and ANewColumnCountsAgainstAReferenceTablesLimit.
