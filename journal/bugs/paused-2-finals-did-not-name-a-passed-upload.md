# Only the first finals named a feed whose upload was passed

- **Found by** a tester of the fixes.
- **How it showed.** A stalled upload had rows for four windows. All four finals lacked them, and one named the feed.
- **Cause.** The fix of drivers-60 took a request's rows to be older than those of the requests after it, so that a hung connection would not mark finals for ever.
- **Fix.** Each request that counts past it extends the feed's absence, and is reported durably.
- **Test.** `test_a_feed_goes_on_without_a_stalled_request_and_finals_say_so`, which was seen to fail.
