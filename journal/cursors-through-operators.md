# How a subscription's cursor gets through a query

## The problem

A client resumes from the cursor on a window's last row. Any operator that drops, repeats or reorders rows can lose that row, or give it twice. Joins had been taught not to repeat it. Testers then lost it in eight forms, and repeated it in a ninth.

## Options

- **Teach each operator.** Filters, `unnest`, and the joins that run as streams would each need what the join's stage had, and the optimizer would have to respect them all.
- **Run the operators anew for each message.** Notices were found that way. It builds a join's table again for every window, which is too slow for a large reference table under windows of a second.
- **Watch from outside.** Pipelines ask for more input only when they have given all that they make of the last. So the stream that feeds them knows when a message is through. It holds back their last row, and gives it the cursor. Chosen.

The operators wait for input inside their own `next()`, so they run as a task, and the held row goes out meanwhile. The same moment says whether a notice is due, so nothing is run apart any more.

A condition such as `cursor IS NOT NULL` must see the cursor in its new place. So it is split from its neighbours, and runs behind the last operator that can move the cursor.

## What is refused

A value that is computed from the cursor before such an operator cannot be followed. Notices do not pass `LIMIT`, `OFFSET`, `DISTINCT` or `UNION`, so a condition on the rows behind those is refused too.
