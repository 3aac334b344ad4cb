# The console ran writes for a download, and shared a webhook's secret (screen-2, -3, -5 and -6)

- **Found by** a model tester that had not written the code.
- **How it showed.** Download ran the editor's `UPDATE` again. The text of `CREATE PUBLICATION` went into the page's address. A file that broke off, or came under Run, was called a lost connection. A slow view was said to wait for a feed.
- **Cause.** A download sent the editor's text as Run does. The address left out only two words.
- **Fix.** A download is read-only, so the node refuses its writes. The address leaves out every kind of statement that can have a secret. The messages say what is known, and a feed is named beside the watermark, which is what it holds.
- **Test.** The last two tests of `test_console_says_so.py`.
