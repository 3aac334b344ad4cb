# An error's code says what happened

## The problem

Six bugs had one shape: records had changed, and the error said that none had, or invited a retry. Each place that threw chose its own code, and one flag, for three kinds of statement, turned three codes into `40003`.

## Options

| option | result |
|---|---|
| Undo the changes | The undoing can fail as well, and readers have seen them |
| Add the missing codes and statements to the lists | The next code would be missed again |
| `40003` for every error after any write | Loads lose `57P03` and `22000`, on which their retries rest |
| **Record the effects, and pass every error through them** | Chosen: `query/command/record_effects.h` |

It knows whether the statement has written, whether that is a load, and whether a second run of the transaction would do harm. That is so after an update, and after a `DELETE` or `INSERT ... SELECT` on a table that the transaction has read.
The second case was in no report: a block sums records into a reference table, deletes them, and fails at `COMMIT`. Its retry would store a sum of nothing.
`VALUES` and `COPY` after a `SELECT` stay safe, since that is what every ORM sends. A write with `now()` in its key is not noticed, as that is folded at binding.

Inside a block, an error of a statement that changed nothing keeps its code unless it invites a retry: the block goes on, and `ROLLBACK` tells what stays. A text or a driver's batch has no `ROLLBACK`, so there every error is converted.
`57014` keeps its code, on which drivers' timeouts depend, and gains the sentence.

## Refusing beforehand

`40003` is true, but a refusal that changes nothing is better. The check beforehand had its own copy of the leader's rules, which lacked two. Both now call `Limits`, the statement with the header that the clock's reading will lead to.

## A lead that was no bug

pyodbc's `fast_executemany` stores times without their fractions. It does the same with PostgreSQL 15.
