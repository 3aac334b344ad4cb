# Two stray quotes swallowed the rows between them

**Found by** a model's review of the code.

**How it showed.** The lines between them became one valid text, with no error.

**Cause.** Only invalid records were examined for rows that had run together.

**Fix.** A record of which two lines are each as wide as a row, and have an event time in its place, stops the load. `COPY` keeps PostgreSQL's rules, since
programs write its input.

**Cost.** A text that really holds such rows must be sent as JSON.

**Tests.** `RecordReader.TwoStrayQuotesDoNotSwallowRows`.
