# A step-down broke Ratis's count of requests

**Fixed.** The fault check found it in `storm` with halting ledgers, seed 742577, and a model traced it in Ratis's source.

**How it showed.** A process of the log printed an error, "available = -1 < 0", which fails the check that no monitor fails.

**Cause.** A leader that steps down closes the semaphores that bound its requests, by taking away all their permits. The thread that applies entries may just have taken a request out of the map. Its return of the permit then fails an assertion, and Ratis never answers that request.

Nothing of ours waited for that answer. `LeaderTerm` has its own futures, which end when the entry is applied or the term ends, and `Applier` publishes the applied index itself. So the error was the only harm.

**Fix.** Before a term's first request, `RatisRequests` marks the semaphores as reduced already, so closing them does nothing. Ratis checks under its own lock that it leads before it appends an entry, and `LeaderTerm` checks the term under the same lock.

**Cost.** Seven more of Ratis's private fields are reached into.

**Test.** `RatisRequestsTest` closes the semaphores while an entry is being applied. The seed was not run again, since the race is rare.
