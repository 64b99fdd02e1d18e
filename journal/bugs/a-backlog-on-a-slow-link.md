# A backlog on a slow link stopped both clients for good

**Fixed.** A model found it at 67d68aa7.

**How it showed.** A Python writer that kept up over 800 kbit/s never caught up after an outage of 35 s. A Java ledger behind 300 kbit/s saved 1 of 120 batches.

**Cause.** Both joined their backlog into a request of 1 MiB, and gave each attempt a fixed time.

**Fix.** The Java ledger makes its request smaller while it gets no answer, and larger again after quick ones. A numbered post must keep its bytes, so the Python writer makes only its next posts smaller. In both, a request that cannot shrink gets more time after a timeout, up to what it needs at 8 KiB a second.

At first every Python post got more time after each timeout. A model then froze three processes in a row, and a post by arrival came after its gap had ended, so 12 paid sales were `broken`. Now only an exact writer's post does, and only once every process has been tried (`PythonWritersTest.noProcessGetsMoreTimeBeforeAllAreTriedNorEverFromAWriterThatIsNotExact`).

The ledger does not divide a batch for this. After any outage, a program that sends whole epochs could then have found its node in the middle of one.

**What is left.** A node waits 60 s for a body, so one batch or post must fit in that time. A post of `Client.post` must fit in 4 s, or it raises `Unavailable`.

**Cost.** Up to six small requests after an outage.

**Tests.** `LedgerTest.sendsLessAtATimeIfItsLinkIsTooSlowForARequestToArrive`, `PythonWritersTest.aLargePostGetsMoreTimeAndThoseAfterASlowOneAreSmaller`.
