# A roll-up's unchanged statement was refused after ADD COLUMN

- **Found by** a model tester who acted as a user.
- **How it showed.** CREATE OR REPLACE gave 42P16.
- **Cause.** Plans were compared as bytes, which hold the table's width, and the layout of the release that stored them.
- **Fix.** Both plans are brought to the same width and layout first.
- **Cost.** None.
- **Test.** DefinitionTest.ARollupsStatementCanBeRunAgainAfterANewColumn.
