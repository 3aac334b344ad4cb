# A null word in Parquet changed other values, or was missed (connectors-4 and followed-7)

- **Found by** a model tester that had not written the code.
- **How it showed.** 200,000 equal `real` readings were stored as two values. `--null -999.0` left -999 as a reading.
- **Cause.** A batch with a null word went by way of text, whose conversions differ. Words were compared with Millrace's own spelling of a value.
- **Fix.** Null words are taken out first, by value, and the batch then goes the way of any other. A whole decimal fills an integer by either way.
- **What is left.** A `real` in the open column is kept by its shortest digits, so after `ADD COLUMN ... float8` the same file gives conflicts. Keeping its exact value would do the same for `numeric` and `text`.
- **Test.** `Parquet.ANullWordIsAValueAndChangesNoOther` and `Parquet.AWholeDecimalFillsAnIntegerWhateverItsScale`.
