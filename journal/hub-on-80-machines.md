# The realistic load on 80 machines

## The question

One host cannot say whether `bench hub` at its full size gets every final within 5 s on 80 small machines: it has 32 cores, no gatherers at this load, and links that are all alike. The preview of 0.6 was typically 72 s late there, and on time on one idle host. Now that [the log names the cut](named-cuts.md) and both faults that showed it on one host are gone, does the load hold there, also while a machine is slow, one loses power and a zone is cut off? And what does a record cost?

The question is about 80 machines, so no smaller cluster answers it.
