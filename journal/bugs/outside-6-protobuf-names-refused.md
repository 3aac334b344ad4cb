# Protobuf schemas that a registry takes were refused

- **How it showed.** Every message was set aside if its schema had `__deleted` beside `deleted`, sibling enums that share a name, or an enum that does not start at zero. Java's library takes all of these.
- **Cause.** libprotobuf validates a schema as a compiler does, and has no switch for that.
- **Fix.** Each file is rewritten first. Fields and enum values get a suffix with a hash, which the printer takes off. An enum that does not start at zero gets a hidden zero, and its unsent fields have the first declared value, as in Java.
- **What else was weighed.** Calling every file proto2 drops most of the checks, but closes its enums, so that unknown numbers would make messages invalid.
- **Test.** `Protobuf.TakesNamesThatOnlyACompilerConfuses` and `Protobuf.AnEnumThatIsNotSentHasItsFirstValue`.
