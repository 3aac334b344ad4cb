# A reader's first view makes others' records late

- **Found by** the project's own list of known issues.
- **How it showed.** A table without views takes records of any age. Once a reader has made one, those behind the watermark are late.
- **Cause.** A final can stay equal to the table only if the table then refuses records for its window.
- **Fix.** None was found that keeps the promises. Refusing the view breaks the one that readers may create views, and leaving the table unsealed gives that
  view no finals. The records are set aside, their sender is told, and CALL restate moves them in.
- **Cost.** None.
- **Test.** Expected to fail: test_a_reader_cannot_make_records_late.
- **Since 0.5.0** it is mended: see [what cannot be confirmed](../what-cannot-be-confirmed.md).
