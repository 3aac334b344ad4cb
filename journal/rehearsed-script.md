# `millrace schema` runs its own script

## The problem

The script had its own idea of what each statement means. Testers found three ways in which it granted rights that the original lacked, one in which it lost one, and three in which a view changed. The command exited with 0 each time. Each was a small mistake, and the next statement to be printed would have brought another.

## Options

| option | what it catches | why not |
|---|---|---|
| Mend each case | The seven | Nothing stops the eighth |
| Build the expected changes beside the text, and apply them to a copy of the catalog | Mistakes of logic | Not `GRANT admin TO eve`, whose fault is in how the text is read |
| Split every statement into a pure part, and call that | All | It rewrites a dozen commands, which take a session |
| Run the script on the user's cluster, and roll back | All | It needs an empty catalog there, takes its memory, and fills its audit log |
| **Run it on three simulated nodes in the command's own memory** | All | Chosen |

The simulation already runs whole nodes without a disk or a port. The script runs there in one transaction that never commits, so no partition is started, and the command reads the transaction's catalog.

## What is compared

Ids differ, so it goes by names: columns, keys, options and sources, each user's roles and limits, and each right of each user on each relation and schema. It compares what `State::allows` answers and not the grants, since the script rightly leaves out grants that give nothing.
A materialized view's plan is compared while its statement is written, which tries several. The texts of policies and comments are run, but not compared.

## Costs

The program now links the simulated runtime. The comparison takes time for each pair of a user and a relation.
