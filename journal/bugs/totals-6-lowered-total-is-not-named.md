# `erase` said that a total stayed, and lowered it

- **Found by** a second reader, before any release had it.
- **How it showed.** A yearly total adds up a monthly one, whose source has only the last months. An erasure lowered those months, and so the year. Its warnings named the yearly total among those that stay, and not among those that it lowered.
- **Cause.** The time from which the monthly total is lowered was rounded up to the start of a year, as is right only for the time from which the yearly one can be computed.
- **Fix.** The two times are kept apart, and the first is rounded down.
- **Test.** test_it_is_named_if_the_total_under_it_is_lowered_only_in_part.
