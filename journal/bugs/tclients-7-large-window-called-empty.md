# A large saved window ended with the row that stands for an empty one

- **Found by** a model, testing the clients. 0.5.0 has it too.
- **How it showed.** A roll-up's window had 262,145 meters, and the last was deleted or erased. `subscribe()` gave the others, and then a row of NULLs with `removed` and the cursor.
- **Cause.** The last saved page was empty, and SQL took each part without rows for a whole window.
- **Fix.** Each part's last row waits for the next part, and takes the cursor if that is empty.
- **Not chosen.** Over HTTP every part has `whole`. Marking only the first, as webhooks do, would break clients that read it from the last. The guide now says to put the parts together.
- **Cost.** None.
- **Test.** `tests/views/test_empty_last_page.py`.
