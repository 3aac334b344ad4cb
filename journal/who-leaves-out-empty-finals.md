# Who leaves out a final that has no row for its subscriber

## The problem

Under a policy, or with a condition in SQL, a final without a passing row is not sent. The ports dropped it, while the sender believed that its cursor had been given. So the subscriber's cursor [was never renewed](bugs/tenants-3-cursor-ages-under-a-policy.md).

## Options

Only the last was built.

- **The ports tell the sender what they dropped.** Three ports would each need that, and the news would trail the outbox.
- **The ports let an empty final through now and then.** It would come only where hidden rows exist, and so tell of them.
- **The sender leaves it out.** It already sends nothing if a window's digest is the one that the subscriber has, and a window without rows has the digest zero. Renewals then go by what was really sent, as for a quiet view. Chosen. It replaces a class and its three uses.

A join runs behind the sender and can drop rows too. The stream around it knows which cursors it has passed on, so it gives a notice after a quarter of the retention. With the sender's half, a cursor that is in use is never older than three quarters of it, plus a window.
