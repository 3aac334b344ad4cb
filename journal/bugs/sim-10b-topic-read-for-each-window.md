# A long restatement read the topic again for each window

- **Found by** the simulation.
- **How it showed.** A change waited behind a restatement of 165 windows, and missed its minute. The publication passed only two to four windows a second.
- **Cause.** Slow links were the first guess, and the reading of saved windows the second. But the sender had room for the keys of few windows, and each time that it needed others, it read the topic from there to its end.
  So the work grew with the square of the history. Real nodes have more room, which 100 publications share.
- **Fix.** A reading notes which windows each stretch of the topic has, and those that follow it skip the stretches that they do not need.
- **Cost.** Up to the publication's room again, or 64 KiB, while such readings go on.
- **Test.** `TopicSink.ALongRestatementReadsTheTopicOnlyAFewTimes`. Without the fix it reads a topic of 20,000 messages 63 times. The simulation now gives destinations 60 s in every run, where it gave 180.
