# H115: posts that were passed to a paused leader locked their token out

**Found by** a model that tested sources at e2d2d397. The new leader answered 429 for as long as the pause lasted.

**Cause.** The JDK's client has no timeout for writing, so the posts kept their memory.

**Fix.** The body is written by a virtual thread, which is interrupted after 20 s.

**Test.** `PeersTest`.
