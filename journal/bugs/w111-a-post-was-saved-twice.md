# W111: a post was saved twice

**Found by** a model that tested sources at e2d2d397. One paused process, or one reset, made a payment count twice.

**Cause.** The Python client sent again with nothing to know a repeat by. So did the JDK's client, as it forwarded.

**Fix.** A source with no ids remembers a digest of each `Idempotency-Key` and body, and the client sends one. Forwarding streams the body, which the JDK never repeats. A process that has just stood still for 10 s (now 2 s) forwards nothing for 3 s, since the key of a post that waited there may be forgotten.

**Cost and limits.** One id for each post, for two minutes.

**Test.** `LiveSourceTest`, `PeersTest`, `ProcessWatchTest`, `PythonClientTest`.
