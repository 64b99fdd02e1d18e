# W14: subscribers stayed with a process that was cut off

Found by the review of `79f4c43`.

**How it showed.** `obligo alert` and `verdicts --follow` were given all three log processes. The one that they read from was cut off from the others for 25 s, and they were silent throughout.

**Cause.** The process sent keep-alives whether or not it reached any partition, so the stream looked like a log with nothing new.

**Fix.** A followed read names each partition that it has not heard from for 5 s, and again every 5 s: in a `Missing` frame, or a line with status 503. It goes on with the others.
The Java subscriber then warns, and moves to another process, chosen at random because neighbours in the list share a site. A read in JSON that reaches no partition at all
is cut short instead, so the commonest outage puts no line into the stream that is not a verdict.

**Tests.** `VerdictLinesTest`, `SubscriptionTest.aSubscriberThatIsSlow...`, and `SubscriberTest.leavesAProcessThatMissesAPartitionAndSaysSo`.

**Cost.** The binary stream is now version 2, so Java clients must be upgraded with the cluster. Readers of JSON must expect the new line, and no longer sit out a long outage of the whole log on one connection.
While a partition is down everywhere, a Java subscriber reconnects every 5 s.
