# On a line that stalls now and then, `backup` failed, and `watch` and `restore` did not end

**Found by** a model tester of the clients and connectors.

**How it showed.** On the line of drivers-48, `backup` blamed a lost majority after 36 s. `watch` and `restore` had moved twice their bytes after 180 s, and were not done.

**Cause.** One silent second failed every call to a node, and each transfer began again.

**Fix.** A client also sits out 5 s of silence while a message has come in part.

**Cost.** A node that pauses in the middle of a message is given up after 5 s, in place of 1 s, unless another replica says that it is lost.

**Test.** `NetworkTest.AClientsCallOutlastsAStallInTheMiddleOfItsReply`.
