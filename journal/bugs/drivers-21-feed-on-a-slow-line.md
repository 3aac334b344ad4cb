# On a slow line, a load sent the same batches for ever

- **Found by** a model tester of the clients and connectors.
- **How it showed.** At 1 Mbit/s, `millrace feed` saved half of a 16 MB file and then nothing, with the line full.
- **Cause.** A call had 30 s from when it was queued. One that timed out was still sent, followed by its cancellation, and its retry queued behind both. So a
  queue of over 30 s never got shorter.
- **Fix.** In a client, time in which a long message is moving on the link counts neither as silence nor towards a call's timeout. Moving means that part of
  a message has come in, or that the peer has taken bytes while over 1 KiB still waits, so pings that a paused node's kernel takes do not count. It is in Rpc,
  so it holds for the library, backups and every command. Nodes judge each other as before.
- **Cost.** A client notices a paused node later by as long as that node's kernel takes its bytes. One system call for each node five times a second.
- **Test.** NetworkTest.AClientsCallOutlastsItsTimeoutWhileItsBytesAreOnTheirWay, which was seen to fail first. The tester's load now ends in the 69 s that
  the line needs.
