# A full log grows by a few pages for each election (open)

- **Found by** the simulation, in one of about 1,000 seeds.
- **How it showed.** A node could not write its tables' files for about 20 s, while replicas moved to it and many leaders changed. Its log reached 1,740 KiB, which was 16 more than the check allows.
- **Cause.** A full follower refuses to restart its log twice in one term, but tells that by the term of the log's base. After an election the leader's base is of the old term for a while, so each step of it costs the follower a page. One group took five.
  It ends when that base reaches the new term.
- **Fix.** None has been tried. The follower could remember the term in which it last restarted. But a leader whose first entry is not committed may need those restarts, and would have to say so in `Rebase::is_needed`.
- **Test.** None yet. Seed 1412 shows it at 3fbbd1f8.
