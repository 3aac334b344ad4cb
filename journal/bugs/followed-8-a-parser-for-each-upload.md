# followed-8: uploads of large JSON records passed `--memory`

A model tester found it, every time. 128 uploads of records with long arrays took a node of 256 MiB to 400.

**Cause.** Each upload had a JSON parser of its own, which keeps its largest index until the upload ends. Nothing was charged for it.

**Fix.** Records of over 16 KiB are parsed by one parser for each thread, so that memory no longer grows with the number of uploads.

**Test.** `test_uploads_of_large_json_records` in `tests/limits/test_uncounted_memory.py`, which fails without the fix.
