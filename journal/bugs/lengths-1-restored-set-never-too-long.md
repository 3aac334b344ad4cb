# A new merger never found a restored set too long

- **Found by** a model, reading 0.5.0.
- **How it showed.** A merger with less memory than its predecessor kept short and long views in one set, until more records were sealed.
- **Cause.** It divided the longest window by the span of the panes in whole numbers. Restored panes span more than that window, so the estimate was zero.
- **Fix.** It keeps the fraction.
- **Cost.** None.
- **Test.** `MergerBounds.ASuccessorPartsLengthsThatItFindsTooLargeInTheSealedPanes`.
