# A view on a view went by a dimension that its source no longer joined

- **Found by** a model tester who had not written the code. The source was replaced to join another price list before the new view was committed. A correction never reached that view: it had 2325.000 for 232.500.
- **Cause.** The fingerprint of the source covered its plan, which names dimensions by place.
- **Fix.** The catalog [checks each commit](../valid-at-commit.md), and a stacked view must have its source's dimensions, sides and reach. The fingerprints that go with a change of columns now have the table's place too.
- **Test.** `ValidityTest.AViewOnAViewFailsIfThatJoinsAnotherDimensionMeanwhile` and `SerialOrder`.
