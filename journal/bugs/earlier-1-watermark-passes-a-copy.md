# The watermark passed a running COPY again

- **Found by** a model that ran the scripts of earlier releases on 0.5.0.
- **How it showed.** Of three overlapping `COPY` statements, the last had half its rows in its first final. Under `allowed_lateness = '0'` the rest were set aside.
- **Cause.** A hold began at the feeds' progress, and not at the watermark. It is [clients-11](clients-11-overlapping-copies.md), whose fix had been taken out.
- **Fix.** [That fix is back](../holds-on-every-table.md).
- **Cost.** Under overlapping unnamed writes, finals come up to four writes later.
- **Test.** `test_a_write_that_begins_while_another_holds_the_watermark_holds_it_there`, and the unit test of that name.
