# `progress=now` counted from when a paused node read the request

- **Found by** a tester of the core.
- **How it showed.** A node was paused for 40 s just as a request came. The 100 readings that its sender gathered meanwhile were `late`, and finals were short.
- **Cause.** The request's time was that at which its feed heard of it.
- **Fix.** It is the time at which the kernel received its last bytes before the head was read. For a connection that waited a second to be accepted it is the connection's start, since a TLS handshake
  or a slow body would hide the wait. `SO_TIMESTAMP` tells no more, as the kernel joins packets and keeps the later time.
- **Not covered.** A body that goes on trickling during the pause, on a connection from before it, counts from its latest bytes (paused-6). What waits outside the machine, as in a proxy, cannot be known: state a time then.
- **Cost.** As for core-44.
- **Test.** `test_now_is_when_the_request_arrived`, which was seen to fail. Its case for what is not covered is expected to fail.
