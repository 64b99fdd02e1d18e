# H305: a sink without a token stopped every Kafka source

**Found by.** A model that followed the manual at 67d68aa7.

**How it showed.** A first sink was added by the manual's steps. The connector then ended again and again, and no topic was read.

**Cause.** The steps made no token for sinks. The connector read all tokens before it started any work, and ended at any failure of any thread.

**Fix.** Each reader and each sink is a `Duty`, which waits for its own files and is made again after a failure. Only an error of the JVM, such as a full heap, still ends the connector. The manual's steps now make the token.

**Test.** `DutyTest`, and `KafkaTest`, whose sink at first has no token.

**Cost.** None.
