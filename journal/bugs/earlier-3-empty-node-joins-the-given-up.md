# An empty node joined the nodes that had been given up

- **Found by** a model, testing 0.5.0.
- **How it showed.** It started just as they returned, took their incarnation, and stopped with them. That was 4 of 29 clusters.
- **Cause.** It took the catalog from whichever `--join` address answered first.
- **Fix.** It first asks them all for their incarnations, and passes over a node whose successor answers.
- **Cost.** A silent address delays joining by up to 2 s. A node that reaches only the old side still joins that.
- **Test.** JoiningTest.
