# A Kafka message of long numbers stopped its reader

- **Found by** a model tester of the clients
- **How it showed.** A message of 2.7 KB with 300 numbers like `1e131000` left the reader `failing` for good. Over HTTP the same record stopped a load under `on_error=aside`.
- **Cause.** The limit on a record counted its text. Written out it took 39 MB, which no write can hold, and by then it could not be set aside.
- **Fix.** The reader of records counts what exponents add, and a record that grows by over 256 KiB beyond double is invalid. A `jsonb` value is given up as soon as it passes that. I first meant to limit the exponent, but a megabyte of `1e308` still makes 50.
- **Cost.** Such records are refused by loads and `COPY`. Casts in SQL are unchanged.
- **Test.** `test_a_record_whose_numbers_grow_too_long_is_set_aside`, which was seen to fail first.
