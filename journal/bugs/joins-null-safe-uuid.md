# A join on `IS NOT DISTINCT FROM` failed for `uuid`

- **Found by** a second reading of the [implied equalities](../implied-equalities.md). No release had it.
- **How it showed.** A join or a correlated subquery with `a IS NOT DISTINCT FROM b` on two `uuid` values failed with `22P02`. So did the spelling with `OR`. No answer was wrong.
- **Cause.** The value that stands in for NULL in a key was read from the text `0`, with exceptions for dates and times. `uuid` needed one too, and the test left out that type.
- **Fix.** The value is no longer read from text. It is a slot of zeros, or the string `0`, so no type needs an exception.
- **Test.** `test_joins_on_implied_equalities_agree` now has every type, and was seen to fail.
