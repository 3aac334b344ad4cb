# `erase` rounded 4.6 to the key 5

- **Found by** a model, testing 0.5.0.
- **How it showed.** With a `numeric(20,0)` key, another customer was erased.
- **Cause.** The key was parsed as a value to store is.
- **Fix.** A value that parsing changes is refused.
- **Cost.** None.
- **Test.** test_a_value_is_not_rounded_to_another_key.
